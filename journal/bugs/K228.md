# K228: A panel's interim reply extended the lease

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A stream ran for over 3 s after the last answered request.

**Cause:** A 1xx reply ended the poll, so the answer counted for the next one.

**Fix:** The poller reads on to the final reply.

**Test:** `tests/node/test_panel_answers.py`

**Cost:** None.

**Failed attempts:** None.
