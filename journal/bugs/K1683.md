# K1683: An unknown server tokenizes control tokens in a message's text

**Status:** open

**Rank:** 2

**Issue:** On SGLang or an unknown server, a message's text can forge turns with the model's control tokens

**Workaround:** Use vLLM, llama-server or Ollama

**Found by:** the fix of K1342

**Symptom:** As in [K1342](K1342.md), by reasoning: no such server was run.

**Cause:** The agent knows no vocabulary of SGLang or an unknown server, and sends each request unchanged.

**Fix:** None.

**Test:** `tests/engines/test_prompts.py::test_unknown_server_gets_no_control_token`

**Cost:** None.
