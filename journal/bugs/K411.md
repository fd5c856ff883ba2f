# K411: Requests were cancelled while their clients waited at an owner without a journal

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** One router lost only the journal for 40 s. Its non-streaming call and flex streams were cancelled by the adopter as unread, before or without an error to their clients.

**Cause:** The old owner held its readers for the same 30 s after which the adopter cancels, and for ever while the request was queued.

**Fix:** When the node reports a later owner and the write has stalled for 15 s, every reader gets 503. An adopted flex request that is still queued has no reader timeout ([K436](K436.md)).

**Test:** `tests/simulator/test_isolated_owner.py::test_blocking_call_ends_before_the_adopter_cancels_its_request` and `test_queued_flex_stream_completes_after_its_owner_regains_the_journal`

**Cost:** Such a flex request runs, unbilled, even if its client has left. Its stream waits for the end of the partition.

**Failed attempts:** Releasing them at once caused [K427](K427.md).
