# K378: A stream that was deleted while its router was paused was not billed

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Six of six such streams received about 100 tokens, and paid for none.

**Cause:** The woken router found a tombstone, and ended the stream with `request_deleted`. Every ending without an outcome counted as the system's
failure, which has no receipt.

**Fix:** A delete is the tenant's action, so that stream sends a partial receipt for the tokens that it has written, if there are any.

**Test:** `tests/api/test_deliveries.py::test_stream_that_a_delete_ends_has_a_partial_receipt`, and
`tests/simulator/test_late_receipts.py::test_stream_that_is_deleted_while_its_router_is_paused_is_billed`

**Cost:** One receipt for each such stream.

**Failed attempts:** None.
