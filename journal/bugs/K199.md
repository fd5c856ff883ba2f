# K199: A restarted home forgot its neighbours

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** It served nobody while its own metro was down.

**Cause:** The routers' directories were only in memory.

**Fix:** The agent saves them within a second of a change, and reads them at its start.

**Test:** `tests/node/test_links.py`

**Cost:** One more file in `state_directory`.

**Failed attempts:** None.
