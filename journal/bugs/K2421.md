# K2421: `truncation: "auto"` dropped small images that fit

**Status:** partly fixed

**Rank:** 2

**Issue:** With `truncation: "auto"`, a router assumes at least 857 tokens for each image until it has served such a request of the tenant with images as large, and can drop history that fits

**Workaround:** Omit `truncation` while the history fits

**Found by:** an independent model-run test on a real llama-server with a vision model

**Symptom:** A history of 30 images had 666 tokens in a context of 8,192. The model got 170 tokens, although the router had just served the same images.

**Cause:** The fix of [K2123](K2123.md) learned only sizes above the default, and another check counted 600 tokens for each image.

**Fix:** The usage of a request with `truncation` bounds the tokens of its smallest image. A router applies that bound to prompts whose images have no more pixels.

**Test:** `tests/api/test_prompt_sizes.py::test_truncation_keeps_small_images_that_fit`, whose second case shows the open part

**Failed attempts:** One learned size for all of a tenant's images caused [K2511](K2511.md).

**Why it remains:** Only an engine can count an image. Any default is too high for one model or too low for another, as the attempts of [K2123](K2123.md) show.
