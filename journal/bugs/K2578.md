# K2578: Thumbnails made a router forget the size of a tenant's photos

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of the fix of [K2511](K2511.md)

**Symptom:** With `truncation: "auto"`, a history of eight large photos got `context_length_exceeded` in every stream, while the tenant also sent thumbnails.

**Cause:** Each request with any image lowered a learned size above the default by a tenth.

**Fix:** Only a request with `truncation` lowers it, and only if it has an image with as many pixels as those that have shown the size, or media of unknown size. Smaller images get a bound of their own ([K2421](K2421.md)).

**Test:** `tests/api/test_prompt_sizes.py::test_only_images_as_large_lower_a_large_size`
