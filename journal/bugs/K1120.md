# K1120: homes were not paid for some billed tokens

**Severity:** data loss

**Issue:** A metro's homes lost the pay of a new or restored journal's first archive pass, and of entries that a stopping router archived after its last write of the ledger

**Workaround:** None needed

**Status:** fixed before any release

**Found by:** an independent model-run review of the fix of [K1101](K1101.md)

**Cause:** The archiver paid only if its view of the journal was current, but the pass that recovers a journal keeps a view from before the recovery's last write. That pass archives everything that has finished since the start, or during an outage of the object store. A stopping router wrote its ledger first, and cancelled its archiver later.

**Fix:** An entry is paid if its cluster is the journal's. A stopping router waits up to 1 s for the entry that it is committing, commits no further one, and then writes its ledger.

**Test:** `test_first_pass_of_a_journal_pays_for_its_own_entries_and_for_no_replayed_one`, `test_archiver_that_stops_at_any_step_loses_and_repeats_no_payment` and `test_stop_writes_the_last_payment_of_the_archiver`.
