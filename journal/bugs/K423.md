# K423: Over TLS, calls that were closed during a router's pause were billed

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** 16 of 16 non-streaming calls whose clients had closed without `close_notify` were billed in full.

**Cause:** The fix of [K9](K9.md) relied on `is_closing`, which a TLS transport reports late.

**Fix:** The router counts only the bytes that the client's TCP has acknowledged, and runs TLS itself on the plain transport. See [acknowledged-delivery.md](../acknowledged-delivery.md).

**Test:** `tests/api/test_acknowledgements.py::test_reply_to_a_client_that_closed_during_a_stall_is_no_delivery`

**Failed attempts:** None.
