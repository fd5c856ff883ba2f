# K91: A restore gave finished requests a second answer

**Status:** fixed

**Found by:** an independent model-run test.

**Symptom:** After a restore or a forced recovery, a request that had finished got another text, a cancelled one completed, a resumed stream
was spliced from two generations, and deleted text returned.

**Cause:** The backup holds the record as unfinished, and routers adopted it like any orphan.

**Fix:** `journal/generation.py`. The first router to see a new cluster ID records it, and ends all sessions in the same transaction. A
claim of a request whose prompt is older than that key commits 410 `request_lost`. A delete first creates a marker in the object store, which no restore rolls back.
An outcome that predates the restore is served only after its marker has been looked up.

**Test:** `tests/simulator/test_restores.py` and `tests/simulator/test_erasures.py`

**Cost:** Every request that is running at a restore or a forced recovery fails, also if nothing was lost. While the object store is down, a delete gets 503,
and so does a fetch of an outcome that predates a recovery.

**Failed attempts:** Release 0.8.0 logged each delete on a majority of the routers, and repeated the logs after a restore. The text returned if those routers
were down, had lost their disks, or had logged 100,000 later deletes. Applying all markers once, at the recovery, would miss a delete that the old cluster acknowledges afterwards.
