# K450: A metro refuses requests 15 s after its faults

**Status:** open

**Found by:** the fault simulator at 88f712d, seed 9192

**Symptom:** The probes after the faults got `fleet_busy`.

**Cause:** Not traced. The seed fails at 4f6420c too.

**Fix:** Not attempted.

**Test:** The expected failure in `tests/known_issues/test_fault_seeds.py`

**Cost:** None.

**Failed attempts:** None.
