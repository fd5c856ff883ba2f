# K425: The reserve forgot recent writes, and a flex submission then got no reply

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Four tenants in turn took a journal of 32 MiB to 100.9%. A later flex submission had no reply after 120 s.

**Cause:** The reserve used the lowest of three statuses, but only the writes since the last. In a full journal, four refused creations
keep every commit turn, and the requests behind them had a timeout only in an outage.

**Fix:** Each status is raised by the writes since then. A request that has waited 1.5 s for its turn is refused once its tenant has no space.

**Test:** `tests/journal/test_space.py::test_bursts_of_several_tenants_stop_at_90_percent`, and
`tests/simulator/test_journal_shares.py::test_flex_submissions_are_refused_while_a_full_journal_blocks_every_commit_turn`

**Cost:** If the journal fills suddenly, that refusal takes about 3 s.

**Failed attempts:** None.
