# K466: An intact SQLite backup from the middle of an upgrade was refused

**Status:** fixed

**Found by:** an independent model-run test. Two earlier fixes together caused it.

**Symptom:** After one router's upgrade, a backup by the command of 0.7.0 could not be restored.

**Cause:** A backup without a digest had each value decoded, but the key `verified-cluster` holds plain digits.

**Fix:** A value with a valid checksum needs no decoding.

**Test:** `tests/journal/test_sqlite_faults.py::test_backup_without_a_digest_may_hold_a_plain_value_with_a_checksum`

**Cost:** None.

**Failed attempts:** None.
