# K481: One faulty engine's crashes were blamed on valid requests

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** While the healthy home had no power, three valid requests got the final `engine_crashed` from an engine that exited at every call, and their tenant was locked out. After the first fix, an engine that worked between its crashes still failed a request with three of them.

**Cause:** As in [K474](K474.md): one home's word sufficed if no other was usable at that moment.

**Fix:** Any other suitable home counts. After two early crashes, the request waits for it unless a control request passes. After three crashes at varying points, it always waits. A crash that another request is proven to have caused does not count at all ([crash-suspects.md](../crash-suspects.md#evidence-from-other-requests)).

**Test:** `tests/simulator/test_waiting_work.py::test_one_faulty_home_does_not_use_up_the_attempts`, `test_late_crashes_of_the_only_usable_engine_are_not_blamed_on_a_request` and the test after it

**Cost:** Such a request can wait for its whole hour, and one that does crash engines crashes a fourth, on the second home. Its third crash counts against its tenant at once, because a tenant could otherwise crash the only usable engine without limit ([K498](K498.md)). Three such requests within minutes therefore still get a tenant `crash_limit_exceeded`. In a fleet of one home, the third crash is final, as P5 states.

**Failed attempts:** Waiting without that count caused K498.
