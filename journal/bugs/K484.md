# K484: on Ollama, calls after a stop sequence were delivered

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** With `tools` and a reasoning model, a second call after `Observation:` was delivered despite that `stop`, and 67 tokens were billed instead of 34. With one call, the finish reason was `stop`. It was never released.

**Cause:** Since the fix of [K451](K451.md), the agent matches `stop` in the content. Ollama's parser withholds the text after a call.

**Fix:** After a call, the agent also matches `stop` in the withheld tokens. A stopped answer with a call ends with `tool_calls`, also on llama-server.

**Test:** `test_stop_sequence_after_a_call_ends_the_answer_of_a_reasoning_model` in `tests/node/test_ollama_tools.py`

**Cost:** None.

**Failed attempts:** None.
