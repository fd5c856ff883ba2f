# K541: The start timeout aborted a healthy checksum scan

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With 2 GB on five shared cores, each upgraded replica logged "did not become a voter in time" during its scan, and started again (3 of 3). Two voted after 183 and 232 s, and one not within 240 s. No data was lost, and it was never released.

**Cause:** The 60 s of a start included the scans and comparisons, whose duration grows with the database. By reading, the installer's 300 s after a restart had the same mistake.

**Fix:** An expired timeout waits for the running check, and starts again if that passes. A check without a verdict still counts, so a start that makes no progress ends as before. No check is skipped.
The installer adds 300 s for each GB of the replica's database.

In one rerun of the original case, the replica voted after 95 s, and none of 2,264 requests failed. The installer's part ran only against a model of the services.

**Test:** `tests/journal/test_slow_checks.py`, and `tests/operations/test_installer.py::test_restarted_replica_gets_time_to_scan_its_database`

**Cost:** If etcd hangs during a check, its restart also waits for that request's timeout: 60 s for a page of a scan, or 900 s for a hash while the member still serves metrics. The installer reports a large replica's failure later.

**Failed attempts:** None. Counting each page as progress was rejected, because a scan that always fails halfway would then never time out.
