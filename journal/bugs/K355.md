# K355: A delete that timed out is not completed at once

**Status:** partly fixed

**Severity:** minor

**Issue:** After a delete that got 503 or whose client left, fetches can return the text for a few minutes, and then get 410 `request_deleted`

**Workaround:** Repeat a delete until it is confirmed

**Found by:** a model's reading of the code, and then the simulator

**Symptom:** A delete got 503, or its client left, and later fetches got 410 `request_deleted`. After a restore the text was served again, unless the client had repeated the delete.

**Cause:** A router logged a delete only after the journal had confirmed it.

**Fix:** A delete writes its marker to the object store before it commits the tombstone, so a restore cannot undo a committed delete.

**Why it remains:** If the delete stops between those two writes, no router repeats the commit, as the routers' logs of deletes once did within a second.
In the simulator, a fetch returned the text after 5 s, and 410 after 205 s and after a restore.

**Test:** `tests/known_issues/test_deletes.py::test_delete_whose_commit_is_unconfirmed_is_completed`. The cases without a commit are expected failures.

**Cost:** Such a delete takes effect even if it had not committed.

**Failed attempts:** None.
