# K424: Queued flex prompts blocked their own start

**Status:** fixed, together with [K446](K446.md)

**Found by:** an independent model-run test

**Symptom:** Above 90% of the quota, accepted flex requests failed with `no_capacity` on an idle GPU, and every tenant got 503 until then.

**Cause:** The limit of [K183](K183.md) is negative there, so no queued request started, although only that frees its prompt.
With under 64 MiB of free disk, SQLite also had no page for the record of its start ([K97](K97.md)).

**Fix:** Beyond its share, a tenant runs one flex request at a time on each router, until their outcomes exceed their prompts by a sixteenth
of the prompts that it still has there. Small updates may use 32 pages of SQLite's reserved space, while over 8 MiB of the disk is free.

**Test:** `tests/simulator/test_journal_shares.py::test_queued_work_runs_above_90_percent_only_if_that_frees_space`, and
`tests/journal/test_sqlite_faults.py::test_small_updates_get_a_bounded_part_of_the_reserved_space`

**Cost:** A tenant can exceed its share by that sixteenth and one outcome on each router. Work that grows the journal still waits, with the tenant's requests behind it.

**Failed attempts:** None was run. Counting the tenant's prompts as free space would, by calculation, let long answers take the journal to 120%.
