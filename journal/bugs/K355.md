# K355: A restore undid a delete that had committed but timed out

**Status:** fixed

**Found by:** a model's reading of the code, and then the simulator

**Symptom:** A delete got 503, or its client left, and later fetches got 410 `request_deleted`. After a restore the text was served again, unless the client had repeated the delete.

**Cause:** A router logged a delete only after the journal had confirmed it.

**Fix:** A delete whose commit is unconfirmed goes to the routers' logs under the cluster ID 0. They repeat it within about a second, as after a restore, and then log it under the journal's ID. A router that crashes between the commit and the log still loses it; that client has no confirmation.

**Test:** `tests/simulator/test_erasures.py::test_delete_whose_commit_is_unconfirmed_is_completed_and_logged`.

**Cost:** Such a delete takes effect even if it had not committed. Until the routers have repeated it, a fetch of an outcome also queries the other routers.

**Failed attempts:** None.
