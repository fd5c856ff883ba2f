# K256: A request for reasoning needed no capability

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With `--capabilities none`, `reasoning_effort` and `enable_thinking` got 200.

**Cause:** The check never listed `reasoning`.

**Fix:** Both get 400 unless they turn reasoning off.

**Test:** `tests/api/test_responses.py::test_request_for_reasoning_needs_the_capability`

**Cost:** None measured.

**Failed attempts:** None.
