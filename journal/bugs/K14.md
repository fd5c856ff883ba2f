# K14: Audits miss some cheating

**Issue:** Audits miss some cheating

**Status:** open, as a [limit](../../README.md#limits) of the design

**Rank:** limit

**Found by:** the project's records

**Why it remains:** A home's owner controls its software, and consumer GPUs offer no attestation. Only a second run could verify an answer. That doubles the work,
and two honest GPUs disagree too. So audits sample, and a sample misses a rare or selective cheat.
A stream's tokens also reach the client before any verdict on the whole answer. Inflated counts are [K15](K15.md).

**Expected failure:** `tests/simulator/test_audits.py::test_audited_fleet_completes_no_request_with_a_truncated_answer`

**Failed attempts:** None was built; this is an argument, not a measurement.
