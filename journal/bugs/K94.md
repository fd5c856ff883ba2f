# K94: Routers acknowledged into a removed SQLite file

**Status:** fixed.

**Found by:** an independent model-run test.

**Symptom:** After the journal's files were lost and restored, requests completed, and were gone after a restart of the routers.

**Cause:** A router opened the file once. The restore created a new inode.

**Fix:** `store/sqlite/file.py`. Before and after each batch, the store compares the inodes of the database, its log and its index with
those that it has open. It fails the batch if one differs, and opens a replaced database. A restore now always renames a new file into
place, so it also replaces a journal with a damaged header. It first drops a table of the old file that every transaction reads.

**Test:** `tests/journal/test_sqlite_faults.py`.

**Cost:** Seven `stat` calls for each batch. A router of 0.7.0 that runs during a restore gives 503 until it is restarted.

**Failed attempts:** None.
