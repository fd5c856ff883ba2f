# K76: The black-box rules allowed more than the promises

**Issue:** The black-box check excuses some late starts, silent calls and repeated prefills, and some fairness thresholds are observed values

**Status:** partly fixed

**Rank:** check

**Found by:** the project's records

**Symptom:** They passed 10 s of overlapping attempts, an over-billed cancel on an old home, a 503 beside a flood, and 5% of late or refused requests of other tenants.

**Cause:** Exemptions were added after failures.

**Fix:** Those four are gone. What remains: 0.1 s for a call's transit, `INCONCLUSIVE` (which exits 1) after CPU starvation, a 503 timed from the end of its router's pause, a stream that
breaks when a disk fault kills its router, the silence of [K30](K30.md), a start on a paused home ([K43](K43.md)), no time limits for 5 s after an entry router's kill,
and any overlap in the scenario `ignored-cancels`.

Two later exemptions have planted violations for their bounds. A restore may fail a request that is unfinished in its backup, if that failure has a usage record and nothing runs again ([K91](K91.md)).
A call that an engine which ignores cancels starts as it resumes is no move, unless a client got its text.

Eleven of the 27 scenarios ran with seed 11, on busy cores. Nine pass: `moves`, `crashes`, `stalls`, `homes`, `old-homes`, `slow-paths`, `floods`, `forwarding-routers` and `forwarding-overload`.
`full-journal` failed on [K50](K50.md): 5 of the other tenants' 117 streams got 503. In `forwarding-stalls`, five refusals were late while processes waited for a core, which is inconclusive. Both passed in [the latest run](K69.md), with another seed.

**Test:** `tests/testbed/test_check_promises.py`

**Cost:** None.

**Failed attempts:** Three rules were corrected after they failed on those records.

- Without any exemption, `homes` had five overlaps. A paused engine dropped its cancelled calls 0.7 ms after its resume. That counts as an ignored cancel, for 0.1 s.
- The same engine logged a cancelled first attempt after the second, which looked like a move without a cause.
- `forwarding-stalls` reported an erasure before the delivery, although the clients had the whole answer. A usage record now has its receipt's time, so the rule also uses the reply's.
