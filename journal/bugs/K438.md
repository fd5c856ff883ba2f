# K438: A half-closed `GET /v1/models` got no reply

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K423](K423.md) caused it.

**Symptom:** 40 of 40 such calls got no reply.

**Cause:** The check of the socket's state applied to every response.

**Fix:** It applies only to deliveries.

**Test:** `tests/api/test_acknowledgements.py::test_half_closed_call_gets_a_reply_that_is_ready_at_once`

**Cost:** None.

**Failed attempts:** None.
