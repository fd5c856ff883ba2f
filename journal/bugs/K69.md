# K69: The black-box check has gaps, and its last run did not pass

**Issue:** The black-box check [has gaps](../../docs/promises.md#the-black-box-check), and no full run has passed

**Status:** partly fixed

**Rank:** check

**Found by:** the project's records

**Symptom:** The run for release 0.10.0 failed on [K404](K404.md) and [K440](K440.md). Audits, hostile homes, real engines, the 1 hour limit, format 1, `--lost` and link delay have no scenario.

**Cause:** Those open bugs. Earlier runs also failed on [K23](K23.md), and on busy cores.

**Fix:** `crashes` passes with seed 11. No scenario was added. An earlier run of all 27, with seed 1, had six failures:

- `stalls`: [K440](K440.md).
- `forwarding-random`: a 429 after 1.7 s, as in [K129](K129.md).
- `forwarding-overload`: another tenant's request was refused in a flood, as in [K50](K50.md).
- `overload`: the rule for floods counts a call that the scenario's own kill broke. The rule is unchanged.
- `restores` and `ignored-cancels`: their rules were changed afterwards; see [K76](K76.md).

The run for release 0.8.0, with seed 1 at commits bfd6f0f and 9c68763, passed 24 scenarios. None was repeated.

- `homes` failed on [K404](K404.md): a continued engine dropped its call 0.7 s after the next attempt had started.
- `stalls` failed on K440: a router was killed 13 ms after a reply.
- `forwarding-weights` was inconclusive: one 503 came while its processes waited for a core.

[promise-check.md](../promise-check.md#runs) has the later runs.

**Test:** `scripts/check-promises crashes`

**Cost:** None.

**Failed attempts:** None.
