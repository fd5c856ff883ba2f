# K1205: adopted flex requests ran without a client

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** After a router's kill, 192 of 200 blocking flex calls ran beside their retries.

**Cause:** An adopted queued flex request had no reader timeout, because its previous owner may only be cut off ([K411](K411.md)).

**Fix:** If no client can know its ID, it waits outside the queue until a router asks for it, and fails with the retryable `no_capacity` after 90 s.

**Test:** `tests/router/test_request_state.py`

**Failed attempts:** A wait of ten minutes kept its record beyond the leak check of `simulate-faults`. Cancelling it after 30 s needs the previous owner to fail its clients in every outage of the journal that lasts 15 s.
