# K121: Large prompts stalled an adoption

**Rank:** 2

**Issue:** A dead router's generations restart if a slow journal or large prompts delay their adoption by 10 s

**Workaround:** Resume after `attempt_abandoned`

**Status:** partly fixed. Requests restart if their prompts cannot be read within 10 s.

**Found by:** an independent model-run test

**Symptom:** With 100 prompts of 1 MB, adoption took up to 34 s and most generations restarted.

**Cause:** 64 prompts were read at once in the shared commit queue, whose limits count only written bytes. The batch timed out and was repeated.

**Fix:** The record of a prompt above 32 KiB states its size. Claims read at most 4 MiB at a time for started requests, and as much for queued ones,
and large prompts use the bulk queue.

**Test:** `tests/simulator/test_adoption.py::test_adoption_reads_few_large_prompts_at_a_time`

**Expected failure:** `tests/simulator/test_adoption.py::test_attempts_with_large_prompts_survive_their_router`. If a simulated journal reads prompts at 3 MB/s, 37 of 48 requests with 1 MB each restart, and none of 12.

**Cost:** About 20 bytes in such a record. A router of release 0.7.0 omits the field, so its requests count as small. An adopter that cannot read all
running prompts within the node's 10 s still restarts the rest.

**Failed attempts:** None.
