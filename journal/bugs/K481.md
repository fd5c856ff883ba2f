# K481: One faulty engine's crashes were blamed on valid requests

**Issue:** Three crashes of the only usable engine fail a valid request with `engine_crashed`

**Workaround:** Drain that home, and resubmit

**Details:** If the only usable home's engine works between crashes, three crashes during a valid request fail it with `engine_crashed`, which counts against its tenant.

**Status:** partly fixed

**Rank:** 2

**Found by:** an independent model-run test

**Symptom:** While the healthy home had no power, three valid requests got the final `engine_crashed` from an engine that exited at every call, and their tenant was locked out.

**Cause:** As in [K474](K474.md): one home's word sufficed if no other was usable at that moment.

**Fix:** Any other suitable home counts, and the request waits for it, unless the engine has served a request since the first crash.
Still open: three crashes of such an engine are blamed on the request while no other home is usable. One engine cannot show which of the two is at fault.

**Test:** `tests/simulator/test_waiting_work.py::test_one_faulty_home_does_not_use_up_the_attempts`; the open part in `tests/simulator/test_waiting_work.py::test_late_crashes_of_the_only_usable_engine_are_not_blamed_on_a_request`

**Cost:** A request that does crash engines is proven, and counts against its tenant, only once a second home has power or the first has served another request. Until then each such request can crash the one usable engine twice.

**Failed attempts:** Waiting in every case caused [K498](K498.md).
