# K1827: A large prompt on a gray link is sent and generated twice

**Status:** open

**Rank:** 3

**Issue:** If a prompt takes many seconds to reach its home, the router replaces that attempt as slow just after it has arrived

**Found by:** an independent model-run test of the fix of [K1503](K1503.md), in 6 of 7 runs

**Cause:** `StallDetector` counts the grant's transfer as the engine's delay. The request completes, but after 37 to 48 s instead of 16 s.

**Test:** `tests/router/test_stalls.py::test_attempt_is_not_suspect_just_after_its_grant_has_arrived`

**Failed attempts:** None.
