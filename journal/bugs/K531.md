# K531: Responses accepted `logprobs: true`

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** The answer had 200 and `logprobs: []`, and the lower token limit for log probabilities applied.

**Cause:** The field was missing from the unsupported ones, so it reached the engine.

**Fix:** It gets 400 `unsupported_parameter`, as the docs say.

**Test:** `tests/api/test_responses.py`

**Cost:** None.

**Failed attempts:** None.
