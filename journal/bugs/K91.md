# K91: A restore gave finished requests a second answer

**Severity:** wrong

**Issue:** After a restore, text that was deleted since the backup is served if every router that logged the delete is down, or has lost its `witness_directory`

**Workaround:** Start the old routers first, or repeat such deletes

**Status:** partly fixed. No request generates again. A delete is undone only if no router that logged it is running.

**Found by:** an independent model-run test.

**Symptom:** After a restore or a forced recovery, a request that had finished got another text, a cancelled one completed, a resumed stream
was spliced from two generations, and deleted text returned.

**Cause:** The backup holds the record as unfinished, and routers adopted it like any orphan.

**Fix:** `journal/generation.py`. The first router to see a new cluster ID records it, and ends all sessions in the same transaction. A
claim of a request whose prompt is older than that key commits 410 `request_expired`. A backup of 0.7.0 lacks the key, and is recognized by
the cluster ID of its last usage batch, by a running router's memory, or by the restore's marker ([K334](K334.md)). A delete is
confirmed once a majority of the routers with a session has synced it to `witness_directory` (`router/lookup/erasures.py`); a failed write
does not count, and a damaged file is rebuilt from memory. A repeated delete logs it again, because the first may have failed in between.
After a restore each router repeats its logs, and its session says so until it has finished. Meanwhile the others ask it before they serve an outcome.

What remains: every router that has the delete is down or has lost its disk, or has logged 100,000 later ones. The restored journal then
equals one without that delete, so only withholding every restored outcome would be safe, which is what a restore exists to avoid. A router
of 0.7.0 keeps no copy and asks nobody. If a supervisor of 0.7.0 restores it, an etcd backup without the key and without a format 2 batch goes unnoticed if no
router was running. By reasoning, an owner that was paused since the backup can commit its own outcome before any router has sent a
heartbeat.

**Test:** `tests/simulator/test_restores.py`, `tests/simulator/test_erasures.py` and `tests/journal/test_erasure_log.py`; the open part in `tests/known_issues/test_storage.py`.

**Cost:** Every request that is running at a restore or a forced recovery fails, also if nothing was lost. Its home computes until the
attempt ends or loses its owner. Each heartbeat reads one more key. A delete waits for an SQLite commit on a majority of the routers, and up to 10 s, then 503, without one. With two
routers, it waits for a dead one's session to end. A router holds up to 200,000 deletes in memory.

**Failed attempts:** A separate read before each session start shifted the simulator's random sequence, and three seeded tests failed. The
heartbeat now carries the read, and a simulated journal starts with the key.
