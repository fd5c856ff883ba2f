# K346: on Ollama, admission counted on a cache that had been overwritten

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With a deadline of 1.5 s, four turns were accepted and took 10 to 15 s, because another tenant had sent a request between them.

**Cause:** Ollama's only slot holds one prompt. It reports no cached tokens, so the agent never learned of a miss, and took every prefix that it had served for cached.

**Fix:** Each call's start clears the agent's model of that cache.

**Test:** `tests/node/test_ollama_admission.py`

**Cost:** A long conversation on a shared Ollama gets 429 unless its deadline covers a whole prefill. For a detected Ollama, see [K370](K370.md).

**Failed attempts:** None.
