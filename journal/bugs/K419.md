# K419: A metro settled on the empty journal that preceded its restore

**Severity:** wrong

**Issue:** A metro loses its journal, and its routers restart on an empty one before the restore. If they reach no other metro, or it had neither settled nor been named by a `forwarding set`, a key in the backup that has since moved to another metro runs and is billed again

**Workaround:** Restore before you start the routers or run `bootstrap`

**Status:** partly fixed

**Found by:** an independent model-run test.

**Symptom:** A key ran in boston, and the weights moved to austin. Boston lost its SQLite file, its router restarted, and the restore came 10 s later. The key's repeat ran and was billed again in austin.
A delete in that interval got 410, and the restore returned its text.

**Cause:** A metro settled as soon as its journal had no claim, and a settlement never falls. An older backup had the same effect, as did a commit time that was compared with another journal's clock. A delete was logged only if the journal had the request.

**Fix:** The registry records, by cluster ID, when the keys of earlier journals have expired, and the metro does not settle before. A journal has a predecessor if the registry names another cluster, if the metro has settled before, or if a `forwarding set` had named it before its routers verified that journal.
A delete that finds nothing is logged if its ID is older than the router's session, and younger than a key's lifetime.

**Open:** Routers that all restart on an empty journal cannot tell it from a new metro's if they reach no other metro, or if the metro has never settled and no `forwarding set` has named it yet. Until the restore, a repeat finds no key and runs, as after any loss of a journal.

**Test:** `tests/simulator/test_metro_changes.py::test_metro_does_not_settle_on_the_journal_that_precedes_its_restore`, `test_metro_that_has_never_settled_keeps_its_keys_through_a_late_restore`,
`tests/simulator/test_erasures.py::test_delete_on_an_empty_journal_holds_after_the_restore`, and the expected failure in `tests/known_issues/test_metros.py`

**Cost:** For twice the sum of an hour and `retention_s` after a restore, a forced recovery or the upgrade from 0.7.0, a metro that has had a weight does not settle on a new table. Nor does a new metro that a `forwarding set` names before its routers have verified its journal. A delete of a missing recent request can get 503.

**Failed attempts:** By reasoning only: a seed cannot count like a `forwarding set`, because every metro of a new fleet would then stay unsettled for hours. Withdrawing a settlement was rejected: routers of 0.7.0 merge settlements by maximum, and `forwarding set` has pruned routings by them.
