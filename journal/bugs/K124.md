# K124: A short journal pause moved a request from a reachable home

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The owner's link timed out during a pause of 3 s. The stream broke, and two attempts ran at once.

**Cause:** A peer that could not read the journal declined the transfer, which the owner took for a home that nobody reaches.

**Fix:** The owner also asks its peers whether they reach the home, which needs no journal. While one does, it repeats the offer, for up to the 10 s
after which the node stops the attempt.

**Test:** `tests/simulator/test_adoption.py::test_journal_pause_does_not_move_a_request_from_a_reachable_home`

**Cost:** Twice the calls for each offer. If only routers without a journal reach the home, the move is 10 s later.

**Failed attempts:** None.
