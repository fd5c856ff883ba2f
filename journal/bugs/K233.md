# K233: Another metro's backup was restored, and billed twice

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test.

**Symptom:** The export appended the other metro's records again.

**Cause:** A journal did not name its metro.

**Fix:** The generation key of [K91](K91.md) names it. Routers neither use nor export a restored journal of another metro. A backup of 0.7.0 has no name, so routers take the metro from a sample of its request IDs.
`restore` refuses a backup whose names differ from the replica's credential, or from the SQLite journal that it would replace. `--metro` states the expected name instead.

That check runs whenever the key is absent, because the restore of an etcd backup without a format 2 batch leaves no trace. A backup with
no request and no usage passes, and has nothing to bill twice.

**Test:** `test_backup_of_another_metro_is_neither_served_nor_exported` in `tests/journal/test_usage_export.py`, and `test_restore_refuses_the_backup_of_another_metro` there and in `tests/journal/replicas/test_restore.py`

**Cost:** Where nothing names the metro, as after the loss of an SQLite file, only the routers refuse the backup. A metro that is renamed during its upgrade looks the same, and is
refused until one router of this release has run under the old name. [K477](K477.md) records a later renaming.

**Failed attempts:** The first version checked only after a restore that it had noticed, to allow such a renaming.
