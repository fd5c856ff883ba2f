# K1367: A second GPU's load cut the first one's streams

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** They ended with `attempt_abandoned`.

**Cause:** The agent restarted without a drain to announce an engine's limits.

**Fix:** It drains first.

**Test:** `tests/node/test_limit_changes.py`

**Cost:** The home takes no new work for up to 60 s.
