# K92: `force-recovery` chose a disk with empty files over the intact one

**Status:** fixed.

**Found by:** an independent model-run test.

**Symptom:** The command refused the intact replica, named one whose files had length zero, and recovered an empty journal from that.

**Cause:** The position came from `state.db`, whatever etcd could read, and any database file was accepted.

**Fix:** A replica reports the position that the log check of [K88](K88.md) reached, or none if etcd exits. The command waits for those checks, and compares commit indexes.
It refuses an unreadable or empty database, and a machine on which etcd does not start at all. It warns if it recovers from the database alone.

**Test:** `tests/journal/replicas/test_forced_recovery.py`.

**Cost:** The command waits until every running replica has loaded its database.

**Failed attempts:** None.
