# K481: One faulty engine's crashes were blamed on valid requests

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** While the healthy home had no power, three valid requests got the final `engine_crashed` from an engine that exited at every call, and their tenant was locked out.

**Cause:** As in [K474](K474.md): one home's word sufficed if no other was usable at that moment.

**Fix:** Any other suitable home counts, and the request waits for it.

**Test:** `tests/simulator/test_waiting_work.py::test_one_faulty_home_does_not_use_up_the_attempts`

**Cost:** A request that does crash engines is proven, and counts against its tenant, only once a second home has power. Until then each such request can crash the one usable engine twice.

**Failed attempts:** None.
