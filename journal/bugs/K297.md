# K297: on llama-server, an empty prompt reports and is billed the completion tokens of the slot's previous request, even another tenant's

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** Empty answers were billed 41 to 44 tokens, the counts of another tenant's requests.

**Cause:** llama-server returns a stale counter for a prompt of 0 tokens, and the agent accepted it.

**Fix:** An empty message of the user replaces an only message that is an empty one of the assistant. If a template renders a request as no token, the usage shows it, and the request is refused.

**Test:** `tests/node/test_empty_prompts.py`. On the real engines, `test_empty_prefill_changes_no_answer_and_no_usage` and `test_empty_prompt_shows_neither_the_cache_nor_the_usage_of_another_tenant`

**Cost:** A prompt of no token gets 400 instead of an empty answer.

**Failed attempts:** None.
