# K33: Timing showed another tenant's prompt on llama-server and Ollama

**Status:** partly fixed

**Rank:** 2

**Issue:** On an unknown server that ignores `cache_salt`, or your own Ollama with several slots, the time to the first token can reveal another tenant's prompt

**Workaround:** Use vLLM or llama-server, or set `OLLAMA_NUM_PARALLEL=1`

**Expected failure:** `tests/node/test_ollama_cache.py::test_cache_of_an_unknown_server_is_reset_between_tenants`

**Found by:** the project's records

**Symptom:** The time to the first token showed the length of a prefix shared with any cached prompt; on llama-server, beyond the first 512 characters.

**Cause:** Both engines ignore `cache_salt`, and reuse the cached prompt with the longest common prefix.

**Fix:** On llama-server each request names its slot, which bypasses the host cache, and may reuse the slot's cache only if its tenant filled it. The choice
never depends on another tenant's text. Ollama gets one slot. Before a request with another `cache_salt`, and before an agent's first, a raw one-token
generation overwrites that slot's prompt. If that fails, the request moves.

The agent cannot read `OLLAMA_NUM_PARALLEL` from an owner's Ollama. If that is above 1, against the manual, an older prompt can survive in a second slot.
A server of an unknown kind that ignores the salt offers no known way to reset its cache.

**Test:** `tests/node/test_llama_slots.py`; `tests/node/test_ollama_cache.py`; `test_timing_does_not_show_another_tenants_prompt` on the real engines

**Cost:** The managed llama-server has no host cache, so a GPU caches one conversation for each slot. On the real engine with 4 slots and 3 tenants, 32
follow-ups in random order hit 32, 18 and 8 times with 4, 8 and 16 conversations, and every time before (one run).
An Ollama GPU serves one request at a time, where the managed default was four, and caches one conversation. A change of tenant costs one more token's time.

**Failed attempts:** On llama-server, turning the cache off only where another tenant has a longer match makes that decision the leak. On Ollama 0.24.0, a
prompt that took 1,175 ms took 33 ms again with `cache_prompt: false`, `num_keep: 0` and another `cache_salt`. Overwriting the cache with a short request worked
with one call at a time (1,299 ms), but after two concurrent calls the prompt still hit (20 ms) after two such requests, because a request cannot name its slot.
Concurrent calls cannot be made safe that way: Ollama frees a slot before the agent can know. A prefix for each tenant was rejected, because it changes answers.

For an unknown server, a prototype withheld each first token until 1.5 times the uncached prefill had passed. On a real llama-server without the agent's slot rules, that made a hit and a miss both take 1.85 s. But a second stream of the same tenant paused for about 0.1 s during a hit, and for over 1.1 s during a miss. Hiding that too would need every stream to pause for each prefill that the cache saves.
