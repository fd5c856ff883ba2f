# K296: on llama-server, after an empty prompt, timing shows another tenant's cached prompt

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** After requests whose only message was an empty one of the assistant, a right guess of another tenant's prompt took 0.1 s and a wrong one 2.7 s.

**Cause:** llama-server keeps the slot's cache for a prompt of 0 tokens, but `_Decoder` gave the slot to the tenant at any chunk with `choices`.

**Fix:** A slot changes its tenant only at a progress chunk that counts a processed prompt token. The request that showed the bug has a prompt now ([K297](K297.md)).

**Test:** `tests/node/test_empty_prompts.py`. On the real engines, `test_empty_prefill_changes_no_answer_and_no_usage` and `test_empty_prompt_shows_neither_the_cache_nor_the_usage_of_another_tenant`

**Cost:** A llama-server that ignores `return_progress` never reuses its cache.

**Failed attempts:** None.
