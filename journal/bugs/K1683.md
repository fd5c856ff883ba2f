# K1683: An unknown server tokenizes control tokens in a message's text

**Status:** partly fixed

**Rank:** 2

**Issue:** On SGLang or an unknown server, a message's text can forge turns with control tokens of an uncommon form, such as `</user>`, or within an assistant's message

**Workaround:** Use vLLM, llama-server or Ollama

**Found by:** the fix of K1342

**Symptom:** As in [K1342](K1342.md), by reasoning: no such server was run.

**Cause:** The agent knows no vocabulary of SGLang or an unknown server, and sent each request unchanged.

**Fix:** A request gets 400 if a text has a token of the form `<|name|>`, or a turn token of Gemma or Mistral. An earlier answer is exempt, since such a server may have sent the tokens itself.

**Test:** `tests/engines/test_prompts.py::test_unknown_server_gets_no_control_token`, whose last case shows the open part

**Cost:** On such a server, a text that quotes another family's token gets 400, although it was harmless. None of 4,592 files of Python's library and Debian's documentation has that form.

**Why it remains:** Any string can be a control token, and the OpenAI API lists no vocabulary and takes no token IDs in a chat. A list that covered every model would refuse every text.

**Failed attempts:** A list of nine families' tokens matched nothing in 27 of the 164 chat templates that TRL and vLLM ship. The form `<|name|>` closed nine of those, among them Command R, Granite, Hunyuan and Apertus, and was kept. The other 18 include templates that mark turns with `<user>` or with plain words such as `User:`, which no rule can refuse.
