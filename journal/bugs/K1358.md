# K1358: A rollback missed homes without the driver's address

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** Two homes kept a withdrawn model, while the status was "rolled back".

**Cause:** Only the driver sent directives, and only to homes that checked in with it.

**Fix:** The other routers relay reports and directives. The status names each linked home whose updater is silent ([rollout-targets.md](../rollout-targets.md)).

**Test:** `tests/rollouts/test_relay.py`

**Cost:** Each router with an enrolment port calls the driver once a second.
