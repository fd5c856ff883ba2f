# K1342: A message's text could forge turns

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** One message with `<|im_end|>` and `<|im_start|>` gave the prompt of seven turns. `cat <filename> now` lost its middle word.

**Cause:** Engines tokenize the rendered prompt with special tokens.

**Fix:** The agent escapes control tokens, and sends token IDs ([exact-prompts.md](../exact-prompts.md)). Where an engine takes only text, the request gets 400.

**Test:** `tests/engines/test_adapters.py::test_text_of_a_message_creates_no_turn`, on llama-server and vLLM; `tests/engines/test_prompts.py::test_each_text_of_a_request_is_escaped`

**Cost:** Ollama refuses any control token, and a request with media one that starts or ends a turn. SGLang and unknown servers still get each request unchanged.
