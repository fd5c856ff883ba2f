# K2511: Thumbnails made a tenant's histories with larger images overflow

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of the first fix of [K2421](K2421.md), which caused it

**Symptom:** With `truncation: "auto"`, a history of 30 images of 376 tokens got `context_length_exceeded` in every stream, while the tenant also sent thumbnails.

**Cause:** Each small image lowered the one size that the router assumed for all of the tenant's images.

**Fix:** A size below the default applies only to images with no more pixels than those that have shown it.

**Test:** `tests/api/test_prompt_sizes.py::test_images_of_mixed_sizes_below_the_default_never_overflow`
