# K111: A partition duplicated a generation for its whole length

**Status:** fixed, except for [K390](K390.md)

**Found by:** an independent model-run test

**Symptom:** With the owner and the home on the side without a journal, two attempts computed for 34 s, and the client kept reading the abandoned one.

**Cause:** The node took any open link for a claim, and the owner could not learn that it had been fenced.

**Fix:** A router tells its nodes when its session becomes uncertain. Its attempts then go on only while the node hears from every router of that
metro, any of which could send an `Adopt` or a `Cancel`. Otherwise they stop after 10 s, which the new owner waits for ([K45](K45.md)).

**Test:** `tests/simulator/test_overlap.py::test_attempt_stops_if_its_home_and_owner_are_cut_off_together`,
`test_client_gets_no_token_of_an_attempt_after_the_next_has_started` and `test_journal_outage_stops_no_attempt_while_every_router_reaches_the_home`

**Cost:** A journal outage of over 10 s restarts the running generations if a router is down too, since a home cannot tell that from a partition. Both
the router and the agent need this release.

**Failed attempts:** The lease alone left 4.9 s of overlap, in which the client got 150 tokens of the abandoned attempt.
