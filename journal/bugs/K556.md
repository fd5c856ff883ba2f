# K556: A buffered tool call without prior text never left its first 32 tokens

**Status:** fixed

**Found by:** an independent model-run test, with a mock engine that buffers calls

**Symptom:** Two unrelated crashes failed a valid call, and after one crash its GPU took no other work for the whole call.

**Cause:** The token count omitted the tokens that an engine buffers.

**Fix:** The agent estimates them from the time after the prefill's expected end. Only the isolation of suspects, and the report of a crash, use that estimate.

**Test:** `tests/node/test_suspects.py::test_buffered_call_without_text_survives_crashes_at_two_different_points` and `test_gpu_takes_new_work_while_a_suspect_buffers_a_long_call`

**Cost:** On such an engine, a request with tools that crashes it in an overdue prefill is failed at the third crash instead of the second.
