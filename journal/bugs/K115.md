# K115: A move failed a stream that had shown no output

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A Responses stream with only `response.created` got `attempt_abandoned` when its engine failed during a held-back `custom` tool call.

**Cause:** The cursor is bound to an attempt by its first event, even if that event renders no frame.

**Fix:** If the stream of a POST has rendered no output, the API follows the next attempt with a new cursor and renderer.

**Test:** `tests/api/test_deliveries.py::test_stream_continues_with_the_next_attempt_after_a_held_back_call`

**Cost:** The record still counts the move as seen, so a later resume of that stream must name its `attempt`, or gets `attempt_abandoned`.

**Failed attempts:** None.
