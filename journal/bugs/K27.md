# K27: With SQLite, a paused router blocks the others

**Rank:** 2

**Issue:** With SQLite, a router that is paused inside a commit blocks the others

**Workaround:** Resume or kill it

**Status:** open.

**Found by:** the project's records.

**Symptom:** While a router is paused inside a commit, the other routers' writes time out.

**Cause:** SQLite's write lock belongs to the process, and only its exit releases it.

**Fix:** None. SQLite commits under a file lock that only its holder, or that holder's exit, can release. A separate writer process would only move the lock: a terminal's stop, a frozen unit and a paused machine stop that process too. What remains is for routers to kill each other. No data is lost, and etcd has no such lock.

**Test:** `tests/journal/test_sqlite_store.py::test_router_that_is_paused_in_a_commit_blocks_no_other`, expected to fail.

**Cost:** None.

**Failed attempts:** In a prototype, a blocked router removed the log's index, so that no other could acknowledge a commit, and then replaced the journal with a copy. It wrote again after 0.03 s, or after 1 s with 300 MB, and the paused commit failed cleanly.
But those are two steps. With the router killed between them and started again, two processes had separate locks on one log. In 3 of 3 runs, the paused one then overwrote all 20 writes that the other had acknowledged.
A lock around both steps can be held by a paused router too. A slow fsync also looks like a pause, and would start a copy on that slow disk.

**A weaker test:** `tests/batches/test_faults.py::test_feeder_is_paused_and_killed_and_drained` failed in three of six runs because of this bug. It now holds both SQLite write locks while it pauses the feeder, so no pause falls inside a commit.
