# K48: Late starts in benchmark runs that were never explained

**Issue:** Two late replies and two late starts were each seen once, and never reproduced

**Status:** open, and not reproduced

**Rank:** 3

**Found by:** the project's records

**Symptom:** Runs on contended machines had many late starts and refusals, and two late starts of `heavy-tenants` were outside any stall.

**Cause:** Unknown for those two.

**Test:** None shows it. The nearest is that of [K43](K43.md), a late start behind a stalled engine.

**Failed attempts:** Twelve simulations of `heavy-tenants.toml` on 24 homes had no late start in 5,294 requests. Six had no fault, and six had random pauses of agents of up to 2 s, of which the checker was not told.
About 30 simulations of `assistants.toml` with both a stalling journal and pauses of routers had two late starts. Each was the third call of a keyed request, and fell into such stalls, unlike the two of the benchmark. The benchmark itself was not repeated.
