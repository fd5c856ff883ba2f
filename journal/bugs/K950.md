# K950: The repeat of a key got 429 after up to 3 s on slow disks

**Status:** fixed

**Found by:** `scripts/peak-benchmark slow-disks` at full size

**Symptom:** Violations of P4, `late_busy`: one in the first run, and seven in a run that met a compaction.

**Cause:** A repeat first reads its key's claim and the earlier request. If that was refused, the repeat passes admission again, and no step compared the time of that second refusal with P4's limit.

**Fix:** `Submitter` checks the time once, for every path. A keyed call that is past 800 ms gets 503 `journal_unavailable` in place of a 429, or of a `router_stalled` from a router that has not stalled, as it does for an overdue commit. The reads themselves remain unbounded: see [K129](K129.md).

**Test:** `tests/simulator/test_first_grant.py::test_repeat_gets_no_429_after_a_slow_read_of_its_refused_request`

**Failed attempts:** None.
