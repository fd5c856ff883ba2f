# K48: Late starts in benchmark runs that were never explained

**Issue:** Two late replies and two late starts were each seen once, and never reproduced

**Status:** open, and not reproduced

**Rank:** 3

**Found by:** the project's records

**Symptom:** Runs on contended machines had many late starts and refusals, and two late starts of `heavy-tenants` were outside any stall.

**Cause:** Unknown for those two.

**Test:** None shows it. The nearest is that of [K43](K43.md), a late start behind a stalled engine.

**Failed attempts:** The records give no trigger, and the benchmark was not repeated.
