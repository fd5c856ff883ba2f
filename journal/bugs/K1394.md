# K1394: a failed command's late write undid a later command

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A home was drained 60 s after a confirmed `undrain`.

**Cause:** A change without an effect wrote nothing, so the entry's number stayed free.

**Fix:** An operator's entry is always appended.

**Test:** `tests/registry/test_repair.py`

**Cost:** A repeated command adds an entry.
