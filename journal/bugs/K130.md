# K130: A call that delivered no text counted as the delivery

**Severity:** minor

**Issue:** A delivered answer is not billed if every router with its receipt dies before the commit, or cannot reach the request's journal for 5 minutes

**Workaround:** Watch for `never_fetched` in the usage

**Status:** partly fixed. A receipt can be lost with its router. That is an expected failure in `tests/known_issues/test_lost_receipt.py`.

**Found by:** an independent model-run test

**Symptom:** A late cancel, or a refused reference, billed a closed stream in full and started the erasure of unread `store: false` text.

**Cause:** Delivery was presumed: every query was one by default, and so was any waiter at the moment of the outcome's commit, also a silent peer.

**Fix:** Usage now waits in the outcome until a `Receipt` arrives. Only the router that holds the client's connection sends one, after its write to
the socket, and never for a call that the system broke. The receipt also starts the erasure. The furthest receipt of an unfinished request is stored,
fenced by the owner's session, for the next owner. A router of 0.7.0 still bills its own reads in full.

**Test:** `tests/api/test_deliveries.py`, and the seeded property test `tests/simulator/test_bills.py::test_bill_matches_what_random_clients_received`

**Cost:** One more journal read and commit for each request, after its reply, and one for each closed stream or background request. A receipt that
dies with its router, or cannot reach its metro for 5 minutes, is not billed. Bytes that a socket has accepted count as received.

**Failed attempts:** The first version did not fence the stored receipt, so a woken router could overwrite it, and a late fetch prolonged the
retention. The simulator's existing tests showed both. A receipt that loses a race with a delete is billed instead of refused.
The simulator's audit is weaker than before: it required the bill before the reply, and now requires one at any time, unless the client's router
exits with the receipt pending ([K291](K291.md)). Only `test_completion_is_billed_within_half_a_second_of_its_reply` bounds the delay, without faults.
