# K310: A stream that was closed while its router was paused and replaced was not billed

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The request's record had no tokens.

**Cause:** The woken router gave the receipt to its own obsolete copy of the request. `EarlyReceipt` took the fenced write for a stored one.

**Fix:** Only an applied write counts as stored. A router that loses a request sends its receipt to the next owner, even if it is stored, because the
claim may have read the key before that write. A complete receipt goes straight to the journal: the fault simulator showed a replaced owner
that served the adopter's outcome, and gave that receipt to its own copy too.

**Test:** `tests/simulator/test_late_receipts.py::test_stream_that_is_closed_while_its_router_is_paused_is_billed` and `test_fetch_through_a_replaced_owner_is_billed`, and
`tests/api/test_deliveries.py::test_events_that_follow_a_close_during_a_stall_are_not_in_the_receipt`

**Cost:** One query for each closed stream whose owner changes, and one `getsockopt` for a write that follows a gap of 0.25 s.

**Failed attempts:** Forwarding alone billed 240 tokens for 60 received: the woken router wrote all that its link had buffered before it read the
client's close. After a gap, `EventStream` therefore asks the kernel whether the connection is still open.
