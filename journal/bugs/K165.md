# K165: A revoked key read and deleted through another metro's router

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A router whose journal was down had missed a revocation, and fetched and deleted another metro's requests for that key.

**Cause:** The owning metro checked the key of a forwarded submission, but a query by ID did not carry it.

**Fix:** A query for a client's new call carries the key's hash: fetch, replay, cancel, delete, a reference to an earlier response and a repeat. The
metro that holds the request checks it, and needs a current registry to do so. Open streams are not checked again.

**Test:** `tests/simulator/test_registry_staleness.py::test_metro_that_holds_a_request_checks_the_key_of_a_call_by_id`.

**Cost:** The check needs this release at both ends.

**Failed attempts:** Refusing such calls at a router without its journal was rejected. It would end the forwarding that an outage is meant to leave,
and miss a router whose journal is up but behind.
