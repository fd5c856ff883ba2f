# K82: A gray home could pull for 7 s instead of 2 s

**Issue:** A home on a gray link keeps offering slots for up to 7 s

**Status:** open. The strict test is back as an expected failure, but the speed goal is still missed.

**Rank:** 3

**Found by:** the project's records

**Symptom:** It gets no work after 2 s, but still pulls.

**Cause:** An idle link is probed every 5 s. The test was relaxed after it failed.
In 4 of 60 seeds it also pulls once or twice later, by design: after a failed round, or if the other homes are nearly full, a search asks it behind two healthy ones.

**Fix:** The assertion is restored, over ten seeds.

**Test:** `tests/simulator/test_load_faults.py::test_gray_home_stops_pulling_within_2_s`

**Cost:** None.

**Failed attempts:** Pinging each idle link every second instead of every 5 s met the goal in 20 of 20 simulated seeds, where the last pull came after at most 1.1 s. With 5 s, 5 of those seeds miss it, by up to 2.8 s. But a router at the peak load then needed 4 to 9% more CPU time for each request, in three side-by-side runs of `scripts/core-benchmark` with 400 homes. Those pulls get no work, so the change was not kept.
