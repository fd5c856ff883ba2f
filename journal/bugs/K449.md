# K449: Two generations overlap under random faults

**Status:** open

**Found by:** the fault simulator at 88f712d, seed 9108

**Symptom:** One call started two generations that overlapped for 5.7 s.

**Cause:** Not traced. The run has cut routes and a killed router, as in [K390](K390.md). The seed passes at 4f6420c, whose timing differs.

**Fix:** Not attempted.

**Test:** The expected failure in `tests/known_issues/test_fault_seeds.py`

**Cost:** None.

**Failed attempts:** None.
