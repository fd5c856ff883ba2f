# K97: An SQLite journal that filled its disk never recovered

**Status:** partly fixed

**Rank:** 2

**Issue:** A full SQLite journal stays down if another program takes the disk space that it has just freed

**Workaround:** Free some space

**Found by:** an independent model-run test.

**Symptom:** Nothing expired, and every new request got 503, until the disk was enlarged.

**Cause:** A delete needs room in the write-ahead log, which could not be checkpointed into a file that could not grow.

**Fix:** Each write sets `max_page_count` so that 64 MiB, or a third of a smaller disk, stays free for the log. The same size caps the quota
that admission sees. After `SQLITE_FULL` the store checkpoints, and repeats each transaction alone. A file holds 8 MiB of that reserve, and is deleted
when another program has filled the disk. One checkpoint then fits, after which deletes reuse the log.

**Test:** `tests/journal/test_sqlite_faults.py`. It needs a mount namespace, and is skipped without one. The remainder has no expected failure, because another program must write between two system calls.

**Cost:** One `statvfs` and one `stat` for each batch with writes, and the reserve. A program that takes the 8 MiB between the file's deletion and the checkpoint still blocks expiry.

**Failed attempts:** None.
