# K520: A closed stream was free if its request moved afterwards

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Clients read 111 tokens and closed their streams, and then the home lost its power. The requests completed again, and were recorded only at their expiry, as `never_fetched` with no tokens. Release 0.7.0 does the same.

**Cause:** A receipt counted only for the attempt that completed.

**Fix:** A completion also bills the receipt of an earlier attempt: the prompt, and the tokens up to the close, but no more than the completion has. A stream that the move broke sends no receipt, and stays free.
So does a closed stream on a router of 0.7.0 ([K547](K547.md)).
The rule for a cancelled request is unchanged: it pays no tokens of an abandoned attempt.

**Test:** `tests/simulator/test_bills.py::test_stream_of_a_moved_request_is_billed_only_if_its_client_closed_it`

**Cost:** A client that closes a stream because its home has stalled pays for what it received, as it does if that home recovers.

**Failed attempts:** None.
