# K218: A hung etcd counted as a voter

**Status:** fixed.

**Found by:** an independent model-run test.

**Symptom:** With one etcd stopped by a signal, the dashboard showed 3 of 3, `status` exited 0, and no alert fired.

**Cause:** The phase `voter` lasted until the process ended.

**Fix:** A supervisor commits an empty entry through its etcd every 0.15 s, and reports `waiting` after 5 s without success.

**Test:** `tests/journal/replicas/test_membership.py`.

**Cost:** Without a majority, or if commits take over 2 s, every replica reports `waiting`.

**Failed attempts:** None.
