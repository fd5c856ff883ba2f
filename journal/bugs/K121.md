# K121: Large prompts stalled an adoption

**Rank:** 2

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With 100 prompts of 1 MB, adoption took up to 34 s and most generations restarted.

**Cause:** 64 prompts were read at once in the shared commit queue, whose limits count only written bytes. The batch timed out and was repeated.

**Fix:** The record of a prompt above 32 KiB states its size. Claims read at most 4 MiB at a time for started requests, and as much for queued ones,
and large prompts use the bulk queue.
That left the claim behind the read: at 3 MB/s, 37 of 48 simulated requests with 1 MB each restarted. The adopter now [claims the record first](../claim-before-prompt.md), and holds the attempt at its home until it has the prompt.

**Test:** `test_adoption_reads_few_large_prompts_at_a_time` and `test_attempts_with_large_prompts_survive_their_router` in `tests/simulator/test_adoption.py`

**Cost:** About 20 bytes in such a record. If a prompt takes over 0.2 s to read, its home replays the output twice.
