# K1682: A background request with an invalid image was acknowledged

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test on real processes

**Symptom:** It got 200, and then failed with `invalid_prompt`. Any other request gets 400.

**Cause:** Only the agent read an image's header, after the acknowledgement.

**Fix:** The router runs the agent's check on the first 3 KB of each image. Only the agent finds the size of a JPEG whose header is longer.

**Cost:** About 12 µs for each image.

**Test:** `tests/api/test_responses.py::test_request_with_an_unknown_image_format_is_refused`
