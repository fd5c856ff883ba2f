# K355: A delete that timed out is not completed at once

**Status:** fixed

**Found by:** a model's reading of the code, and then the simulator

**Symptom:** A delete got 503, or its client left, and later fetches got 410 `request_deleted`. After a restore the text was served again, unless the client had repeated the delete.

**Cause:** A router logged a delete only after the journal had confirmed it.

**Fix:** A delete commits an `ERASURE` key, creates its marker in the object store, and then commits the tombstone, which deletes that key.
So a restore cannot undo a committed delete, and the first router completes an interrupted one within about a second, or 5 s if it was the one that died.

**Test:** `tests/simulator/test_deletes.py`

**Cost:** One more commit for each delete. A delete that got 503 takes effect if it had created an object.

**Failed attempts:** With only the marker and the tombstone, a delete that stopped between them left the text readable for 205 s.
Completing every intent made a delete that an outage had refused take effect when the object store returned, so that its retry got 410.
