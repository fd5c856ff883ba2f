# K296: on llama-server, after an empty prompt, timing shows another tenant's cached prompt

**Status:** open

**Found by:** an independent model-run test on real engines

**Symptom:** After requests whose only message was an empty one of the assistant, a right guess of another tenant's prompt took 0.1 s and a wrong one 2.7 s.

**Cause:** llama-server keeps the slot's cache for a prompt of 0 tokens, but `_Decoder` gives the slot to the tenant at any chunk with `choices`.

**Fix:** None. To try: refuse such a request, and call `record_start` only after a prompt token was processed.

**Test:** `test_empty_prompt_does_not_unlock_the_cache` in `tests/known_issues/test_engine_finds.py`, an expected failure without a real engine

**Cost:** None.

**Failed attempts:** None; no fix was attempted.
