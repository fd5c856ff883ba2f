# K506: Node's stream helper announced one call twice

**Severity:** wrong

**Issue:** Node's stream helper emits a call's `arguments.done` twice if the chunk with the finish reason has reasoning, which no engine was seen to send

**Workaround:** Run tools from `finalChatCompletion()`

**Status:** partly fixed. It remains if the last chunk has reasoning. That is an expected failure in `tests/known_issues/test_node_events.py`.

**Found by:** an independent model-run test on real engines. The fix of [K491](K491.md) caused it, and it was never released.

**Symptom:** If an answer had reasoning, a call and a delta in its last chunk, `tool_calls.function.arguments.done` fired twice. A program that runs its tools on that event would run one twice.

**Cause:** The SDK emits the event for each entry of `choices` once the answer has finished, and the last chunk had two.

**Fix:** The only entry has the `message` from before its delta. A second entry remains for a delta with reasoning, which would overwrite the message's, and for one that begins a call, which would get no such event.

**Test:** `test_node_sdk_assembles_the_whole_reasoning` in `tests/api/test_node_helpers.py`

**Cost:** By reasoning, the event still repeats if an answer with a call has reasoning in the chunk with its finish reason. No engine was seen to send that.

**Failed attempts:** None.
