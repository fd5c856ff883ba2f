# K1380: an upgrade cut a retention of 24 hours to one

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** Every migrated outcome expired 23 hours early.

**Cause:** A `retention_s` that equalled the new default was taken for an omitted one.

**Fix:** The setting is optional, and the migration tests for its absence.

**Test:** `tests/migrations/test_runner.py`
