# K1387: a renamed metro's new journal started an empty archive

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** After a renaming and a later `bootstrap`, the totals and the export lacked every earlier request.

**Cause:** Only the journal had the archive's name.

**Fix:** `journal/metro_names.py` stores the metro's names in the object store under the first name and under each later one. A new journal reads them.

**Test:** `tests/simulator/test_renamed_metro.py`
