# K233: Another metro's backup was restored, and billed twice

**Status:** partly fixed

**Rank:** 3

**Issue:** `journal restore` accepts another metro's backup, and the routers then refuse the journal

**Workaround:** Restore the metro's own backup

**Found by:** an independent model-run test.

**Symptom:** The export appended the other metro's records again.

**Cause:** A journal did not name its metro.

**Fix:** The generation key of [K91](K91.md) names it. Routers neither use nor export a restored journal of another metro. The restore
command itself still exits 0, because it does not read an etcd snapshot's keys. A backup of 0.7.0 has no name, so
routers take the metro from a sample of its request IDs.

That check runs whenever the key is absent, because the restore of an etcd backup without a format 2 batch leaves no trace. A backup with
no request and no usage passes, and has nothing to bill twice.

**Test:** `tests/journal/test_usage_export.py::test_backup_of_another_metro_is_neither_served_nor_exported`, and the expected failure in `tests/journal/test_usage_export.py`

**Cost:** The metro is unavailable until the right backup is restored. A metro that is renamed during its upgrade looks the same, and is
refused until one router of this release has run under the old name. [K477](K477.md) records a later renaming.

**Failed attempts:** The first version checked only after a restore that it had noticed, to allow such a renaming.
