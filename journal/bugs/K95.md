# K95: An SQLite restore accepted a damaged backup

**Status:** fixed.

**Found by:** an independent model-run test.

**Symptom:** A truncated copy, or one with flipped bits, replaced the journal with exit code 0.

**Cause:** `quick_check` verifies the structure, not the values.

**Fix:** A backup ends with the SHA-256 digest of its bytes, and its header says so. A backup of 0.7.0 has none, so the restore checks its
size, its index and that each value decodes. That cannot find a flipped bit in one of its keys or short values that leaves them valid.

**Test:** `tests/journal/test_sqlite_faults.py`.

**Cost:** One more pass over the file in `backup` and in `restore`.

**Failed attempts:** None.
