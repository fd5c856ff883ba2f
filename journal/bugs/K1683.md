# K1683: An unknown server tokenizes control tokens in a message's text

**Status:** partly fixed

**Rank:** 2

**Issue:** On SGLang or an unknown server, a message's text can forge turns with the control tokens of an uncommon model family, or within an assistant's message

**Workaround:** Use vLLM, llama-server or Ollama

**Found by:** the fix of K1342

**Symptom:** As in [K1342](K1342.md), by reasoning: no such server was run.

**Cause:** The agent knows no vocabulary of SGLang or an unknown server, and sent each request unchanged.

**Fix:** As on Ollama, a request gets 400 if a text has a token that starts or ends a turn. The list has those of Qwen, Llama 3 and 4, gpt-oss, GLM, Phi, Gemma, Mistral and DeepSeek. An earlier answer is exempt, since such a server may have sent the tokens itself.

**Test:** `tests/engines/test_prompts.py::test_unknown_server_gets_no_control_token`, whose second case shows the open part

**Cost:** On such a server, a text that quotes another family's turn token gets 400, although it was harmless.

**Why it remains:** Any string can be a control token, and the OpenAI API lists no vocabulary and takes no token IDs in a chat. A list that covered every model would refuse every text.
