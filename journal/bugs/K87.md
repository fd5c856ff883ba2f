# K87: Only a script showed a write by an ended session

**Status:** fixed

**Found by:** the project's records

**Symptom:** No test showed that random faults reach that state.

**Cause:** About one seed in 80 does.

**Fix:** A test runs three such seeds with the bug planted.

**Test:** `tests/simulator/test_planted_bugs.py::test_random_faults_expose_a_write_by_an_ended_session`

**Cost:** None.

**Failed attempts:** A search from seed 0 took over two minutes.
