# K1601: no key could be revoked while the object store was down

**Status:** fixed

**Found by:** a model-run review of the records

**Symptom:** `key revoke` exited 1, and every metro kept accepting the key.

**Cause:** A revocation existed only as an entry of the log.

**Fix:** The command then sends its signed entry to each metro, which stores it in the head of its cache. Every heartbeat reads that. When the store returns, a router relays the entry to the log.

**Test:** `tests/registry/test_repair.py`, `tests/operations/test_registry_on_s3.py`

**Cost:** Routers of 0.9.0 neither confirm such a revocation nor apply the relayed entry, so the command exits 1 and must be repeated. [K2400](K2400.md) covers the loss of a journal during the outage.
