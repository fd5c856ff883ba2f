# K2123: `truncation: "auto"` can keep too many images

**Status:** partly fixed

**Rank:** 2

**Issue:** With `truncation: "auto"`, a history with large images can get `context_length_exceeded` at a router that has served no such image of the tenant

**Workaround:** Send the request again

**Found by:** an independent model-run test on a real vLLM with a vision model

**Symptom:** A history of eight small images had 9,154 tokens in a context of 8,192. Nothing was dropped, so every further turn got 400.

**Cause:** The router assumed at most 857 tokens for an image. This model has about 1,130.

**Fix:** Each router learns the size of a tenant's media for each model, from the usage of its completions and from overflows that it had not expected. A growing conversation supplies that before it reaches the context. The points at which a history may be cut now count media too: with small images, any truncation had dropped the whole history.

**Test:** `tests/api/test_prompt_sizes.py::test_truncation_allows_for_large_images`, whose last case shows the open part

**Cost:** After large images, a tenant's next few truncations drop more than necessary. A router keeps 10,000 sizes.

**Why it remains:** Only an engine can count an image, and the router truncates before it has one. Models need from 4 to over 10,000 tokens for an image. A default that covered them all would keep one image in a context of 16,384 tokens, and silently drop history that fits.
