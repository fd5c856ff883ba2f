# K506: Node's stream helper announced one call twice

**Status:** fixed

**Found by:** an independent model-run test on real engines. The fix of [K491](K491.md) caused it, and it was never released.

**Symptom:** If an answer had reasoning, a call and a delta in its last chunk, `tool_calls.function.arguments.done` fired twice. A program that runs its tools on that event would run one twice.

**Cause:** The SDK emits the event for each entry of `choices` once the answer has finished, and the last chunk had two.

**Fix:** The router's last chunk has one entry in `choices`, unless its delta has reasoning. The agent sends such a delta as a chunk of its own, before the finish reason.

**Test:** `test_node_sdk_assembles_the_whole_reasoning` in `tests/api/test_node_helpers.py`; `test_last_chunk_has_no_reasoning` in `tests/node/test_engine_fields.py`

**Cost:** An agent of release 0.8.0 does not split the chunk. No engine was seen to send one.

**Failed attempts:** None.
