# K328: a message's `name` does not reach the model

**Status:** open

**Found by:** a reading of the code by an independent model-run test, confirmed on the real llama-server

**Symptom:** The prompt was the same with and without `name`, so the model cannot tell the participants of a chat apart.

**Cause:** llama-server and vLLM leave `name` to the chat template, and the tested one ignores it. Ollama has no such field, except for a tool's result.

**Fix:** None. A refusal would break programs that follow the documented API, since frameworks set `name` by themselves. A prefix in the content would change their prompts, and a model may copy it from the assistant's turns into its answer.

**Test:** `test_name_of_a_user_reaches_ollama` in `tests/known_issues/test_engine_finds.py`, an expected failure

**Cost:** None.

**Failed attempts:** None was run.
