# K226: Tool calls without an index merge after empty arguments

**Status:** open

**Found by:** an independent model-run test

**Symptom:** An engine (mock) sent `get_time` with `arguments: ""` and then `get_weather`, both without `index` and `id`. The reply had one call,
`get_timeget_weather`, instead of two.

**Cause:** `_find_continued_call` in `protocol/events.py` starts a new call only if the previous arguments end with a brace.

**Test:** `tests/known_issues/test_client_finds.py::test_call_with_empty_arguments_and_no_index_stays_separate`
