# K306: on llama-server, an empty last message of the assistant puts the role's name in the answer

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** The answer began with `assistant` and a line break.

**Cause:** For an empty last message of the assistant, llama-server omits the generation prompt, as `/apply-template` shows.

**Fix:** The request's normalization omits that message. After another message of the assistant, an empty one of the user replaces it.

**Test:** `tests/node/test_empty_prompts.py`. On the real engines, `test_empty_prefill_changes_no_answer_and_no_usage`

**Cost:** None.

**Failed attempts:** None.
