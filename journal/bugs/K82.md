# K82: A gray home could pull for 7 s instead of 2 s

**Severity:** availability

**Issue:** A home on a gray link keeps offering slots for up to 7 s

**Status:** open. The strict test is back as an expected failure, but the speed goal is still missed.

**Found by:** the project's records

**Symptom:** It gets no work after 2 s, but still pulls.

**Cause:** An idle link is probed every 5 s. The test was relaxed after it failed.
With a creation's batch delay doubled, one of 15 seeds also had a single pull 15 s after the link had been judged gray. That was not traced.

**Fix:** The assertion is restored, over ten seeds.

**Test:** `tests/simulator/test_load_faults.py::test_gray_home_stops_pulling_within_2_s`

**Cost:** None.

**Failed attempts:** No speed work was tried.
