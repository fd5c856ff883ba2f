# K2123: `truncation: "auto"` can keep too many images

**Status:** partly fixed

**Rank:** 2

**Issue:** With `truncation: "auto"`, a history with large images can get `context_length_exceeded` once at each router, in a stream or a call with a key, and each time in a background call that another metro runs

**Workaround:** Send the request again, in the foreground and with a new key

**Found by:** an independent model-run test on a real vLLM with a vision model

**Symptom:** A history of eight small images had 9,154 tokens in a context of 8,192. Nothing was dropped, so every further turn got 400.

**Cause:** The router assumed at most 857 tokens for an image. This model has about 1,130.

**Fix:** Each router learns the size of a tenant's media for each model, from the usage of its completions and from overflows that it had not expected. A growing conversation supplies that before it reaches the context. The points at which a history may be cut now count media too: with small images, any truncation had dropped the whole history.
The overflow of a blocking call without a key has `x-should-retry: true`, so the SDK's own retry is truncated further.

**Test:** `tests/api/test_prompt_sizes.py::test_truncation_allows_for_large_images`, whose last case shows the open part

**Cost:** After large images, a tenant's next few truncations drop more than necessary. A router keeps 10,000 sizes.

**Why it remains:** Only an engine can count an image, and the router truncates before it has one. An accepted request's prompt and outcome never change.

**Failed attempts:** A larger default. At 1,300 tokens the open test passed, but only for this model, and 3 of 8 images were dropped from a context of 8,192 tokens. At 3,400, 7 of 8 were.
A model with 256 tokens an image has room for all 8, so that drops history silently, which is worse than an error. Models need from 4 to over 10,000 tokens for an image.
