# K2126: After a refusal, a valid request with the same image got a final 400

**Status:** fixed

**Found by:** an independent model-run test on a real vLLM with a vision model

**Symptom:** After `context_length_exceeded`, the shortened request got "Internal server error", also if another tenant sent it.

**Cause:** vLLM's front end records an image as sent before it checks the prompt's length. The next call then misses the worker's cache, and is meant to be repeated. The agent's probe passed, so it blamed the request.

**Fix:** The agent repeats a request with media once after that error. Since [K2122](K2122.md), tenants share no entry.

**Test:** `tests/node/test_vllm_media.py::test_request_with_media_is_repeated_once_after_a_cache_miss`

**Cost:** An invalid request with media that gets this error is tried twice on each home.
