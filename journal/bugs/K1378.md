# K1378: a second upgrade after a rollback dropped the journal

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 11 of 11 responses were lost unbilled, and a revoked key worked again.

**Cause:** Any journal whose metro had a log was taken for an old backup.

**Fix:** A journal from which the old release has served is refused before the fence, while that release can still serve it. docs/upgrading.md has the two ways to continue. Its registry is always imported.

**Test:** `tests/migrations/test_runner.py`

**Failed attempts:** Appending it to the existing log was not built: both histories continue one backup, so requests and usage numbers overlap, and only the operator knows which to keep.
