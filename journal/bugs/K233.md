# K233: Another metro's backup was restored, and billed twice

**Status:** partly fixed. Open for an etcd backup of 0.7.0 whose restore goes unnoticed.

**Found by:** an independent model-run test.

**Symptom:** The export appended the other metro's records again.

**Cause:** A journal did not name its metro.

**Fix:** The generation key of [K91](K91.md) names it. Routers neither use nor export a restored journal of another metro. The restore
command itself still exits 0, because it does not read an etcd snapshot's keys. A backup of 0.7.0 has no name, so
routers take the metro from a sample of its request IDs.

What remains: that check runs only after a restore that was noticed, because a renamed metro's own journal holds such IDs too. The restore
of an etcd backup without a format 2 batch is not noticed if no router was running ([K91](K91.md)).

**Test:** `tests/journal/test_usage_restores.py` and `tests/journal/test_legacy_journals.py`; the open part in `tests/known_issues/test_operator_finds.py`.

**Cost:** The metro is unavailable until the right backup is restored.

**Failed attempts:** None.
