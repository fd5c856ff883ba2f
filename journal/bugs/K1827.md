# K1827: A large prompt on a gray link is sent and generated twice

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of the fix of [K1503](K1503.md), in 6 of 7 runs

**Cause:** `StallDetector` counts the grant's transfer as the engine's delay. The request completes, but after 37 to 48 s instead of 16 s.

**Fix:** The time until an attempt is suspect starts again when its link answers the ping behind the grant.

**Test:** `tests/router/test_stalls.py::test_attempt_is_not_suspect_just_after_its_grant_has_arrived`

**Cost:** After any silence of its link, a slow attempt is replaced at least 1.5 s later.
