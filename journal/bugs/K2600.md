# K2600: Two photos truncated every later history with images

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of f0a8e4d8, an unreleased fix of [K2578](K2578.md) that caused it

**Symptom:** Of 13 messages with about 200 tokens, 3 reached the engine, in 60 of 60 completed calls.

**Cause:** A router kept one bound for smaller images, that of the most pixels. The second photo's replaced the thumbnails', and nothing lowered it.

**Fix:** That commit is reverted, so [K2578](K2578.md) is open.

**Test:** `tests/api/test_prompt_sizes.py::test_photos_do_not_truncate_later_thumbnails`
