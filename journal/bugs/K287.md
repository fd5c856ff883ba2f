# K287: A replica recorded no synced index while it compared its data

**Status:** partly fixed. A member whose commits take over 2 s, as on a very slow disk or while it hashes a large database, still acknowledges entries without advancing the index.
Damage to that part of its log goes unnoticed, as in [K3](K3.md). This remainder is shown with a fake etcd only.

**Found by:** an independent model-run test.

**Symptom:** A restarted replica acknowledged 60 requests during a prolonged comparison, and then lost one block of its log. It passed the log check and formed a quorum with a lagging replica.
The journal stayed down, also after the intact replica returned.

**Cause:** The fix of [K90](K90.md) added a run of etcd on a private client port. That member votes, but only the serving run recorded the `durable_index` of [K88](K88.md) and the `position` that a forced recovery compares.

**Fix:** Both runs record them, in `_record_log_progress` of `supervisor/member.py`.

**Test:** `test_log_that_loses_commits_of_its_data_comparison_does_not_vote` in `tests/journal/replicas/test_damaged_disks.py`. Without the fix it times out, because the position never advances.
The finder's script passes. The remainder is an expected failure in `tests/known_issues/test_replicas.py`.

**Cost:** A replica commits an empty entry every 0.15 s during its comparison too.

**Failed attempts:** None was built. A longer timeout for those entries would narrow the remainder, but the same loop reports whether the replica votes, and a lost proposal would then delay that report.
