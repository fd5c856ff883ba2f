# K419: A metro settled on the empty journal that preceded its restore

**Status:** fixed

**Found by:** an independent model-run test.

**Symptom:** A key ran in boston, and the weights moved to austin. Boston lost its SQLite file, its router restarted, and the restore came 10 s later. The key's repeat ran and was billed again in austin.
A delete in that interval got 410, and the restore returned its text.

**Cause:** A metro settled as soon as its journal had no claim, and a settlement never falls. An older backup had the same effect, as did a commit time that was compared with another journal's clock. A delete was logged only if the journal had the request.

**Fix:** The object store names each metro's first journal, so any other is known to be a replacement. It rebuilds its claims from the archive, and neither counts as a reliable voter nor settles for 26 hours.

**Test:** `tests/simulator/test_keys.py::test_metro_that_joins_on_an_empty_journal_keeps_its_keys_through_a_late_restore` and `test_restored_voters_never_let_a_key_run_again`

**Failed attempts:** By reasoning only: a seed cannot count like a `forwarding set`, because every metro of a new fleet would then stay unsettled for hours. Withdrawing a settlement was rejected: routers of 0.7.0 merge settlements by maximum, and `forwarding set` has pruned routings by them.
