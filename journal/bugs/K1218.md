# K1218: A long chain could not be continued once its copy was gone

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** After a pause or a delete, 20 of 20 follow-ups to turn 200 got 503 `router_stalled` on an idle fleet.

**Cause:** The deadline ran during the reads of the history, and only an accepted request wrote the copy. So every retry repeated all reads.

**Fix:** A request with over 16 reads has their time added to its default deadline, gives each read its own timeout, and writes the copy before its submission.

**Test:** `tests/simulator/test_conversation_jobs.py::test_long_chain_continues_after_its_copy_is_gone`

**Cost:** Such a request gets its first token, or its refusal, after 800 ms. For ten minutes after a delete no copy is written, so each turn repeats the reads.
