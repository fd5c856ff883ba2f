# K306: on llama-server, an empty last message of the assistant puts the role's name in the answer

**Status:** open

**Found by:** an independent model-run test on real engines

**Symptom:** The answer began with `assistant` and a line break.

**Cause:** The agent forwards the empty message. The prompt's token count suggests that llama-server then omits the generation prompt.

**Fix:** None. To try: omit that message in `adapt_request`.

**Test:** `test_empty_prefill_is_omitted` in `tests/known_issues/test_engine_finds.py`, an expected failure without a real engine

**Cost:** None.

**Failed attempts:** None; no fix was attempted.
