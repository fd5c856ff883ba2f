# K1682: A background request with an invalid image was acknowledged

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test on real processes

**Symptom:** It got 200, and then failed with `invalid_prompt`. Any other request gets 400.

**Cause:** Only the agent read an image's header, after the acknowledgement.

**Fix:** The router runs the agent's check for a background request.

**Cost:** The router decodes such a request's images from base64, at about 5 ms for each MB.

**Test:** `tests/api/test_responses.py::test_background_request_with_an_unknown_image_format_is_refused`
