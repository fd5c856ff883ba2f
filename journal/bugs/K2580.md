# K2580: After two photos, truncation dropped thumbnails that fit

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of f0a8e4d8, an unreleased fix of [K2578](K2578.md) that caused it

**Symptom:** Of a history of 60 thumbnails with 1,807 of 8,192 tokens, the model got 4, in every call.

**Cause:** A router kept one bound for smaller images, that of the most pixels. The second photo's replaced the thumbnails', and nothing lowered it.

**Fix:** That commit is reverted, so [K2578](K2578.md) is open.

**Test:** `tests/api/test_prompt_sizes.py::test_photos_do_not_truncate_later_thumbnails`
