# K83: The test of load beyond neighbours was replaced

**Rank:** 3

**Issue:** Load does not pass beyond neighbouring metros without forwarding

**Workaround:** Turn forwarding on

**Status:** open. The strict test is back as an expected failure, but the speed goal is still missed.

**Found by:** the project's records

**Symptom:** Without forwarding, the worst metro has 90% on time, against 99%.

**Cause:** The test was relaxed after it failed.

**Fix:** The original is restored beside the test with forwarding.

**Test:** `tests/metros/test_cooperation.py::test_hot_metros_load_reaches_metros_beyond_its_neighbours`

**Cost:** None.

**Failed attempts:** In the test, the hot metro has 89.5% on time and its neighbours 100%. Halving the neighbours' reserves for their own work gave 90.4%, and none gave 91.0%. Asking neighbours in the first round changed nothing. A neighbour passes work on only when its own searches fail, and forwarding is the mechanism that moves it sooner.
