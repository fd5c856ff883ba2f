# K192: One failed reading of the gauge counted as an idle engine

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After one 503 from `/metrics`, a generation outlived a cut.

**Cause:** Any error was read as 0.

**Fix:** Only a refused connection counts as idle. Other errors are tried five times, and the call then becomes unverified, as in [K54](K54.md).

**Test:** `tests/node/test_unseen_work.py`

**Cost:** With a missing gauge, a cancel holds its slot for 0.5 s.

**Failed attempts:** None.
