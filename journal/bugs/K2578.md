# K2578: Thumbnails make a router forget the size of a tenant's photos

**Status:** open

**Rank:** 2

**Issue:** With `truncation: "auto"`, a history of images with over 857 tokens each can get `context_length_exceeded` again and again in streams and keyed calls, while the tenant also sends small images

**Workaround:** Send the request again at once, with a new key if it had one

**Found by:** an independent model-run test of the fix of [K2511](K2511.md). Release 0.9.0 fails too

**Cause:** Each request with any image lowers a learned size above the default by a tenth.

**Test:** `tests/api/test_prompt_sizes.py::test_thumbnails_do_not_lower_the_size_of_photos`

**Failed attempts:** Commit f0a8e4d8 lowered the size only for images as large, and gave smaller ones the bound of [K2421](K2421.md). All 9 of the tester's calls then completed.
But a second photo replaced the thumbnails' bound, and history was dropped silently ([K2600](K2600.md)), so it was reverted. A bound for each power of two of pixels has not been tried.
