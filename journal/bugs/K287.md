# K287: A replica recorded no synced index while it compared its data

**Status:** fixed. The index trails by two readings of the metrics and one fsync, which is the window of [K3](K3.md).

**Found by:** an independent model-run test.

**Symptom:** A restarted replica acknowledged 60 requests during a prolonged comparison, and then lost one block of its log. It passed the log check and formed a quorum with a lagging replica.
The journal stayed down, also after the intact replica returned.

**Cause:** The fix of [K90](K90.md) added a run of etcd on a private client port. That member votes, but only the serving run recorded the `durable_index` of [K88](K88.md) and the `position` that a forced recovery compares.

**Fix:** Both runs record them (`replica/member.py`). The index comes from etcd's metrics (`replica/log_progress.py`): a commit index that etcd has written counts once a later fsync has ended.
That needs no applied entry, so it also advances while commits are slow or the member hashes.

**Test:** `test_log_that_loses_commits_of_its_data_comparison_does_not_vote` in `tests/journal/replicas/test_damaged_disks.py`, and `tests/journal/test_durable_index.py`.
The latter also has a member whose barriers never commit. Commits of over 2 s were not tested on a real etcd.

**Cost:** A replica commits an empty entry every 0.15 s during its comparison too, and reads etcd's metrics as often.

**Failed attempts:** The first fix advanced the index only when an empty entry was applied within 2 s, so a slow member acknowledged entries without recording them.
