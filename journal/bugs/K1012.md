# K1012: A turn that was fetched during an outage was lost if its conversation stayed unread

**Status:** fixed, before any release

**Found by:** an independent model-run test

**Symptom:** A client fetched or resumed a completed turn while the object store was down. The conversation's next read came after the response's retention, and lacked the turn.

**Cause:** A fetch answers without its conversation. It gave up the append after 2 s, and left that to the next read.

**Fix:** The router retries the append in the background. [K1010](K1010.md) remains.

**Test:** `test_turn_that_is_fetched_in_an_outage_outlasts_its_response`
