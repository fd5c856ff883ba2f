# K299: for multibyte text, `logprobs` lacks tokens on llama-server and has wrong `bytes` on Ollama

**Status:** open

**Found by:** an independent model-run test on real engines

**Symptom:** llama-server gave 6 entries for 16 tokens. Ollama gave U+FFFD's bytes for each partial character.

**Cause:** The agent forwards the engines' entries unchanged.

**Fix:** None. To try: send null for `bytes` that Ollama has lost. The missing entries may be a limit of llama-server.

**Test:** `test_logprobs_have_no_bytes_that_the_content_lacks` in `tests/known_issues/test_engine_finds.py`, an expected failure without a real engine

**Cost:** None.

**Failed attempts:** None; no fix was attempted.
