# K320: A slow fsync made a sole voter's intact disk stale

**Status:** fixed.

**Found by:** a model's reading of the code, confirmed on a real replica.

**Symptom:** With 100 MB of log to replay, 4 s for each fsync and `election_timeout_ms = 50`, the replica waited for good: `its log ends at index 189, expected at least 295`. Three trials with 30 MB and the default timeout did not show it.

**Cause:** etcd reports that it leads before it syncs the election, and publishes its commit index afterwards. The supervisor took the initial 0 for the end of the log.

**Fix:** Only a published commit index counts.

**Test:** `tests/journal/test_data_check.py::test_only_a_published_commit_index_shows_a_short_log`.

**Cost:** None.

**Failed attempts:** None.
