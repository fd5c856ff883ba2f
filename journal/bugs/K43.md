# K43: An accepted request starts late behind a stalled engine

**Status:** open

**Found by:** the project's records, and an independent model-run test

**Symptom:** A request got 200 and started after 1.76 s, against a deadline of 0.8 s. An overload without a stall also had 10 to 32 late starts.

**Cause:** The node checks the deadline only when it sends the call, and the 200 does not wait for the engine. The late starts without a stall are not
traced, and the simulator has none.

**Fix:** None.

**Test:** `tests/known_issues/test_time_limits.py::test_request_behind_a_stalled_engine_is_refused_or_starts_in_time` shows the stall only.

**Failed attempts:** A prototype withheld the 200 until the attempt's output (two tokens) arrived, and refused the request at the grant's time limit. It passed this test, but only turns the late start into a refusal, which took up to 1.0 s on lossy links ([K58](K58.md)), against the promised 0.8 s. It also puts the record's commit after the first token, and would refuse every buffered tool call. The node protocol has no earlier sign that an engine has started. It was not kept.
