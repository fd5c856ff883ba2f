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

**Test:** `tests/journal/test_sqlite_faults.py`, which also has the expected failure. It needs a mount namespace, and is skipped without one.

**Cost:** One `statvfs` and one `stat` for each batch with writes, and the reserve. A program that takes the 8 MiB between the file's deletion and the checkpoint still blocks expiry.

**Failed attempts:** A prototype kept the reserve in the journal's own files: before each commit it allocated the database's new pages, and 8 MiB of the log. A program that takes every free block at once then stopped the deletes in these runs:

| The disk fills | With the reserve's file | With the prototype |
|---|---|---|
| Between two commits | 10 of 10 | 0 of 10 |
| As the log is truncated, which erases text every 30 s | 10 of 10 | 10 of 10 |
| While the routers are stopped, since SQLite deletes its log | 10 of 10 | 10 of 10 |

A real process that raced for the reserve's file won in 1 of 30 runs. The prototype was not kept for that gain, because it needs a second descriptor of the database, and closing one drops all of the process's SQLite locks on that file.
