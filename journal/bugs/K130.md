# K130: A call that delivered no text counted as the delivery

**Issue:** A delivered answer is not billed if every router with its receipt dies before the commit

**Workaround:** Watch for `never_fetched` in the usage

**Status:** partly fixed. A receipt is lost if every router that has it dies before its commit. That is an expected failure in `tests/simulator/test_pending_receipts.py::test_delivery_is_billed_if_its_router_dies_during_a_journal_outage`.

**Rank:** 2

**Found by:** an independent model-run test

**Symptom:** A late cancel, or a refused reference, billed a closed stream in full and started the erasure of unread `store: false` text.

**Cause:** Delivery was presumed: every query was one by default, and so was any waiter at the moment of the outcome's commit, also a silent peer.

**Fix:** Nothing is billed until a `Receipt` arrives. Only the router that holds the client's connection sends one, after its write to
the socket, and never for a call that the system broke. The receipt also starts the erasure.

**Test:** `tests/api/test_deliveries.py`, and the seeded property test `tests/simulator/test_bills.py::test_bill_matches_what_random_clients_received`

**Cost:** One journal write for each batch of receipts. Bytes that a socket has accepted count as received.

**Failed attempts:** The first version did not fence the stored receipt, so a woken router could overwrite it, and a late fetch prolonged the
retention. The simulator's existing tests showed both. A receipt that loses a race with a delete is billed instead of refused.
The simulator's audit is weaker than before: it required the bill before the reply, and now requires one at any time, unless the client's router
exits with the receipt pending ([K291](K291.md)). Only `test_completion_is_billed_within_half_a_second_of_its_reply` bounds the delay, without faults.

**Why it remains:** A write to a socket and a commit cannot be atomic. After a crash between them the survivors see the same journal whether or not the client
got the text, so they must either bill an answer that was not received or forgo one that was. They forgo it.

A receipt whose write has failed is copied to another router ([K448](K448.md)).

**How often:** With about 15 answers a second and 33 kills of routers, 3 of 2,039 delivered answers had no bill. Each had come from the router that was killed 20 to 50 ms later.
With drains, pauses and outages of the store instead, all 2,357 had one. An independent model-run test had seen 1 of 1,170 in a run with one kill.
