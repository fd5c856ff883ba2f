# K1781: An object store that answered in 3 to 5 s failed every call

**Status:** fixed

**Found by:** an independent model-run test, before the release

**Symptom:** With 3.2 s for each call, 6 of 6 reads got 503.

**Cause:** The fix of [K1261](K1261.md) cancelled the first try after 2 s, and the second had only 3 s left.

**Fix:** The first try continues beside the second. After a slow answer, slow tries are not repeated until a fast one.

**Test:** `tests/objects/test_s3_faults.py::test_slow_try_continues_and_later_calls_are_not_repeated`

**Cost:** A call that stalls right after a slow answer fails at its timeout.
