# K1389: a lost registry entry revived a key unnoticed

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A metro with a new journal took the gap for the log's end, and `status` exited 0.

**Cause:** Readers checked only the last entry.

**Fix:** A reader lists what follows the end, and stops at a gap before an operator's entry. Each metro lists a page of the log every 10 s, and `status` reports a lost entry.

**Test:** `tests/registry/test_repair.py`

**Cost:** One listing for each router every 10 s.

**Failed attempts:** Counting any later object as proof would let a stolen router stop the log.
