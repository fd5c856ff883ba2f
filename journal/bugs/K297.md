# K297: on llama-server, an empty prompt reports and is billed the completion tokens of the slot's previous request, even another tenant's

**Status:** open

**Found by:** an independent model-run test on real engines

**Symptom:** Empty answers were billed 41 to 44 tokens, the counts of another tenant's requests.

**Cause:** llama-server returns a stale counter for a prompt of 0 tokens, and the agent accepts it.

**Fix:** None. To try: refuse the request, and any usage with 0 prompt tokens.

**Test:** `test_empty_prompt_reports_no_stale_usage` in `tests/known_issues/test_engine_finds.py`, an expected failure without a real engine

**Cost:** None.

**Failed attempts:** None; no fix was attempted.
