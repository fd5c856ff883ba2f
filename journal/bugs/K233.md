# K233: Another metro's backup was restored, and billed twice

**Status:** partly fixed. Open for a backup of a journal that only 0.7.0 or earlier has used.

**Found by:** an independent model-run test.

**Symptom:** The export appended the other metro's records again.

**Cause:** A journal did not name its metro.

**Fix:** The generation key of [K91](K91.md) names it. Routers neither use nor export a restored journal of another metro. The restore
command itself still exits 0, because it does not read an etcd snapshot's keys. A backup of 0.7.0 has no name, so
routers take it as their own, and the export appends its records again.

**Test:** `tests/journal/test_usage_restores.py`; the open part in `tests/known_issues/test_operator_finds.py`.

**Cost:** The metro is unavailable until the right backup is restored.

**Failed attempts:** None.
