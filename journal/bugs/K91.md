# K91: A restore gave finished requests a second answer

**Status:** partly fixed. No request generates again. A delete is still undone while its router is down.

**Found by:** an independent model-run test.

**Symptom:** After a restore or a forced recovery, a request that had finished got another text, a cancelled one completed, a resumed stream
was spliced from two generations, and deleted text returned.

**Cause:** The backup holds the record as unfinished, and routers adopted it like any orphan.

**Fix:** `journal/generation.py`. The first router to see a new cluster ID records it, and ends all sessions in the same transaction. A
claim of a request whose prompt is older than that key commits 410 `request_expired`. A backup of 0.7.0 lacks the key, and is recognized by
the cluster ID of its last usage batch, by a running router's memory, or by SQLite's restore command. Each router also syncs its last
100,000 deletes to a file in `witness_directory` before it confirms them (`journal/erasure_log.py`), and repeats them after a restore. What
remains: other routers serve the text until that repeat, which is late if the router is down or has thousands to repeat. It never comes
if the file is lost, or was not writable, which is logged. An etcd backup without the key and without a format 2 batch goes unnoticed if no
router was running. By reasoning, an owner that was paused since the backup can commit its own outcome before any router has sent a
heartbeat.

**Test:** `tests/simulator/test_restores.py` and `tests/journal/test_erasure_log.py`; the open part in `tests/known_issues/test_storage.py`.

**Cost:** Every request that is running at a restore or a forced recovery fails, also if nothing was lost. Its home computes until the
attempt ends or loses its owner. Each heartbeat reads one more key. A delete waits for one local SQLite commit.

**Failed attempts:** A separate read before each session start shifted the simulator's random sequence, and three seeded tests failed. The
heartbeat now carries the read, and a simulated journal starts with the key.
