# K1728: An archiver of release 0.9.0 drops a late count

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** With a paused tokenizer, each prompt was billed 353 of 1,025 tokens.

**Cause:** The old archiver ignores the field that has the count, and an upgraded router waited only 0.25 s before it estimated.

**Fix:** A router waits 3 s for a priced count, like release 0.9.0. So a mixed metro bills like that release ([K1276](K1276.md)).

**Test:** `tests/router/test_recounts.py::test_late_count_corrects_the_estimate_of_a_price`
