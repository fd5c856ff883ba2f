# K97: An SQLite journal that filled its disk never recovered

**Status:** partly fixed. If another program fills the disk, deletes fail until it frees space, so outcomes do not expire.
That is an expected failure in `tests/known_issues/test_partial_fixes.py`.

**Found by:** an independent model-run test.

**Symptom:** Nothing expired, and every new request got 503, until the disk was enlarged.

**Cause:** A delete needs room in the write-ahead log, which could not be checkpointed into a file that could not grow.

**Fix:** Each write sets `max_page_count` so that 64 MiB, or a third of a smaller disk, stays free for the log. The same size caps the quota
that admission sees. After `SQLITE_FULL` the store checkpoints, and repeats each transaction alone. If another program takes the reserve
too, expiry can wait until that program frees space.

**Test:** `tests/journal/test_sqlite_faults.py`. It needs a mount namespace, and is skipped without one.

**Cost:** One `statvfs` for each batch with writes, and the reserve.

**Failed attempts:** None.
