# K440: Delivered `store: false` text stays if its receipt dies with the router

**Rank:** 2

**Issue:** If a router dies just after a reply, its `store: false` text stays until it is fetched, for up to an hour

**Workaround:** Delete the response

**Status:** open

**Found by:** the scenario `stalls` of `scripts/check-promises`, seed 1

**Symptom:** A router was killed within 10 ms of a reply. The text could still be fetched 114 s later.

**Cause:** The receipt starts the erasure, and is committed after the write to the client.

**Fix:** The commit now fixes that hour, and each read checks it, whatever happens to the router or the archiver. A shorter time after a router's death would be an exception to P2, and nothing shorter is known. The survivors see the same journal whether the router died just before or just after the write, and erasing in both cases would lose an unread completion, as in [K130](K130.md).

**Test:** The expected failure in `tests/simulator/test_pending_receipts.py::test_delivered_unstored_text_is_erased_without_its_receipt`

**Cost:** None.

**Failed attempts:** A prototype counted a `store: false` outcome as delivered at its commit if a reader was waiting. The expected failure then passed. But with the owner killed
between that commit and the write, a fetch 90 s later got 410 instead of 200 in 3 of 3 simulated runs, so a completion that the client never had was lost.
By reasoning, a further commit before or after the write only moves that interval, because a socket's write and a commit cannot be atomic. Only the client knows, and its delete says so.
