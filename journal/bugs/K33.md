# K33: Timing showed another tenant's prompt on llama-server and Ollama

**Status:** partly fixed

**Found by:** the project's records

**Symptom:** The time to the first token showed the length of a prefix shared with any cached prompt; on llama-server, beyond the first 512 characters.

**Cause:** Both engines ignore `cache_salt`, and reuse the cached prompt with the longest common prefix.

**Fix:** On llama-server each request names its slot, which bypasses the host cache, and may reuse the slot's cache only if its tenant filled it. The choice
never depends on another tenant's text. **Ollama remains open.**

**Test:** `tests/node/test_llama_slots.py`; for Ollama, the expected failure in `tests/known_issues/test_engines.py`

**Cost:** The managed llama-server has no host cache, so a GPU caches one conversation for each slot. On the real engine with 4 slots and 3 tenants, 32
follow-ups in random order hit 32, 18 and 8 times with 4, 8 and 16 conversations, and every time before (one run).

**Failed attempts:** On llama-server, turning the cache off only where another tenant has a longer match makes that decision the leak. On Ollama 0.24.0, a
prompt that took 1,175 ms took 33 ms again with `cache_prompt: false`, `num_keep: 0` and another `cache_salt`. Overwriting the cache with a short request worked
with one call at a time (1,299 ms), but after two concurrent calls the prompt still hit (20 ms) after two such requests, because a request cannot name its slot.
What is left is to change the prompt for each tenant, which changes answers, or to run one call at a time.
