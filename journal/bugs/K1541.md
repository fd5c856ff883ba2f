# K1541: a home's move to another metro revived its replaced certificates

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A locked-out machine linked to the first metro again.

**Cause:** A certificate of another metro than the entry's was compared with no serial number.

**Fix:** It is refused, and its link closed. An enrolment's serial number follows those of the ID's earlier metro.

**Test:** `tests/registry/test_repair.py`
