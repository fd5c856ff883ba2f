# K477: A renamed metro refused its own backups

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K233](K233.md) caused it.

**Symptom:** After a renaming, a backup and a restore, every call got 503.

**Cause:** The journal kept the name under which it was first registered.

**Fix:** A router that opens a registered journal under another name stores that name.

**Test:** `tests/journal/test_usage_export.py::test_renamed_metro_restores_its_later_backups`.

**Cost:** A router that is started on another metro's running journal renames it, until one of that metro restarts.

**Failed attempts:** None.
