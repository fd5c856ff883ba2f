# K498: Beside a home without power, a tenant crashed an engine without limit

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K481](K481.md) caused it.

**Symptom:** While the only other home had no power, a tenant crashed the usable engine 20 times in 100 s, and never got `engine_crashed` or `crash_limit_exceeded`. A valid request that two crashes had hit kept waiting beside that idle GPU.

**Cause:** After a home's second crash, a request waited for any other linked home, even if the engine served other requests. Only a final outcome counts against a tenant.

**Fix:** It waits for an unusable home only if the second crash came within 32 tokens, and the engine has completed no request since the first. [K514](K514.md), [K519](K519.md) and [K527](K527.md) corrected this rule.

**Test:** `tests/simulator/test_waiting_work.py::test_request_that_two_late_crashes_hit_restarts_on_the_only_usable_home` and the test after it

**Cost:** K481 is open again for an engine that works between its crashes. Such a request crashes the only usable engine three times, not two. If nobody else uses that engine, it still waits for the other home.

**Failed attempts:** By reasoning only: counting a waiting request against its tenant would lock valid tenants out, as in K481.
