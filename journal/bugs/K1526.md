# K1526: A response that had already failed could not be streamed

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of 0.9.0

**Symptom:** A stream by ID of a failed or cancelled response got its error as an HTTP status, without `response.failed`.

**Cause:** `RequestReader.describe` raised a failed outcome before the stream started.

**Fix:** Such a stream of the Responses API has `response.failed` and `error`, without the earlier text. The standby relays both, although that replay does not match what its client has. A chat completion's stream has no counterpart of `response.failed`. It keeps the error's HTTP status, as in every other call before a stream starts.

**Test:** `tests/simulator/test_cursors.py::test_stream_of_a_cancelled_response_ends_with_its_error`, and `tests/router/test_resumption.py::test_client_gets_the_end_of_a_response_that_has_failed_meanwhile`
