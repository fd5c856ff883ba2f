# K1682: A background request with an invalid image is acknowledged

**Status:** open

**Rank:** 3

**Issue:** A background request with an image of an unknown format is acknowledged, and then fails

**Found by:** an independent model-run test on real processes

**Symptom:** It gets 200, and then fails with `invalid_prompt`. Any other request gets 400.

**Cause:** Only the agent reads an image's header, after the acknowledgement.

**Fix:** None. The router could check the signature, but two benchmarks send random bytes as images.

**Test:** `tests/node/test_image_sizes.py::test_router_refuses_an_unknown_image_format`

**Cost:** None.
