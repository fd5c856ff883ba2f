# K226: Tool calls without `index` and `id` can merge

**Status:** partly fixed

**Rank:** 2

**Issue:** Two calls of one function can merge if the first has no arguments, and the engine sends them in separate chunks with neither `index` nor `id`

**Workaround:** Use another engine

**Found by:** an independent model-run test

**Symptom:** Two calls became one with both names, if the first had empty arguments.

**Cause:** Only complete arguments ended a call.

**Fix:** Without an `index` or an ID, another name starts another call. So does the same name in another element of one delta.

**Test:** `tests/protocol/test_events.py::test_calls_without_index_and_id_stay_separate_after_empty_arguments`, and `tests/node/test_sse.py::test_calls_of_one_function_without_index_and_id_stay_separate`, whose second case shows the open part

**Cost:** An engine that sends neither cannot split a name.

**Why it remains:** The second call has the same bytes as a fragment that repeats the name, which some servers send, so either reading is wrong for one of them. Failing the answer would fail every call of a server that repeats names. vLLM and llama-server always send both fields, and Ollama serves no tools.
