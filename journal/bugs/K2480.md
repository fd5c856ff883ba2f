# K2480: A router that forwarded requests never learned the size of images

**Status:** fixed

**Rank:** 2

**Found by:** a reading of the fix of [K2123](K2123.md)

**Symptom:** With forwarding and `truncation: "auto"`, a history with large images got `context_length_exceeded` at every try.

**Cause:** The client's router truncates, but only the request's owner saw the engine's counts.

**Fix:** The router that has truncated a prompt learns from the outcome that it returns. A background call returns none, which K2123 lists.

**Test:** `tests/api/test_prompt_sizes.py::test_router_that_forwards_learns_the_size_of_images`
