# K30: Long silences

**Status:** partly fixed

**Found by:** the project's records

**Symptom:** A request with tools on a hung engine is silent for 300 s. A non-streaming call that waits for power can be silent for an hour.

**Cause:** A buffered tool call looks like a hang, and an accepted request waits for its total time.

**Fix:** On llama-server, a silence with tools counts as a buffered call for only 30 s, and then only while the engine's counter of steps rises ([K289](K289.md)). Router and agent agree on the 300 s ([K113](K113.md)).

Still open for other engines. An unknown server sends nothing that separates the two cases. vLLM has a counter, and Ollama sent `logprobs` while its generic parser buffered a call, but neither a real vLLM nor Ollama's model-specific parsers could be run, and a wrong guess would make every long call fail. The wait of a non-streaming call is unchanged: its status is unknown until it ends.

**Test:** `tests/node/test_silent_calls.py`. The first symptom on other engines is in `tests/known_issues/test_homes.py`.

**Cost:** None.

**Failed attempts:** None.
