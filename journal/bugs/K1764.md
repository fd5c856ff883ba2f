# K1764: Ollama's refusal of a control token failed a request that another home serves

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K1342](K1342.md) caused it.

**Symptom:** With two Ollama homes and one llama-server, 22 of 24 such requests got 400.

**Cause:** Two refusals are final, and both came from Ollama.

**Fix:** After a refusal by an engine that serves only text, the request goes to another kind, if one is usable.

**Test:** `tests/simulator/test_blame_evidence.py::test_refusal_of_a_text_only_engine_is_checked_on_another_kind`

**Cost:** Such a request takes two attempts, and lowers the first home's rank.
