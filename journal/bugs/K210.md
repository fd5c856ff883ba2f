# K210: A router without a registry reported ready

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A router that started during its journal's outage passed `/readyz`, and refused every request.

**Cause:** Being able to forward made it ready, although it could check no key.

**Fix:** Readiness needs a verified registry; see [K166](K166.md).

**Test:** `tests/simulator/test_registry_staleness.py::test_router_without_a_registry_is_not_ready`.

**Cost:** None.

**Failed attempts:** None.
