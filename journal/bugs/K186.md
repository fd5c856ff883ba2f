# K186: One long output closed shared links

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The router's encoding reached the output limit before the home's count did, which it took for a protocol error.

**Cause:** The two ends counted different bytes.

**Fix:** Only the bytes as received can break the protocol. An excess after re-encoding ends that request with `output_too_large`.

**Test:** `tests/router/test_node_input.py`

**Cost:** None measured.

**Failed attempts:** None.
