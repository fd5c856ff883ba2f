# K1526: A response that has already failed cannot be streamed

**Status:** open

**Rank:** 3

**Issue:** A stream by ID of a failed or cancelled response gets its error as an HTTP status, without `response.failed`

**Workaround:** Fetch it without `stream`

**Found by:** an independent model-run test of 0.9.0

**Cause:** `RequestReader.describe` raises a failed outcome before the stream starts.

**Test:** `tests/simulator/test_cursors.py::test_stream_of_a_cancelled_request_starts_and_ends_with_its_error`

**Failed attempts:** None.
