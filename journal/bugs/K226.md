# K226: Tool calls without `index` and `id` merged

**Issue:** Two calls of one function can merge if the engine sends neither `index` nor `id`

**Workaround:** Use another engine

**Status:** partly fixed. Two such calls of one function still merge. That is an expected failure in `tests/node/test_sse.py::test_calls_of_one_function_without_index_and_id_stay_separate`.

**Rank:** 2

**Found by:** an independent model-run test

**Symptom:** Two calls became one with both names, if the first had empty arguments.

**Cause:** Only complete arguments ended a call.

**Fix:** Without an `index` or an ID, another name starts another call.

**Test:** `tests/protocol/test_events.py`, `test_calls_without_index_and_id_stay_separate_after_empty_arguments`

**Cost:** An engine that sends neither cannot split a name. Two such calls of one function still merge if the first has empty arguments, since that equals a
repeated name.

**Failed attempts:** A repeated name in another element of one delta started a new call. That passed the expected failure, but the property test of dialects in `tests/api/test_reply_forms.py` found a server that repeats the name in every fragment: its call `{"a": {"b": 1}}` became two. The change was undone.

**Argument:** Without `index` and `id`, a second call of one function has the same bytes as a fragment that repeats the name, which some servers send. vLLM and llama-server always send both, and Ollama serves no tools.
