# K126: Flex submissions got no reply during a journal outage

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Of 20 requests that arrived as the outage began, 16 waited for its end.

**Cause:** Four unsettled writes held all commit turns, and the wait for a turn had no limit.

**Fix:** A request that has waited 1.5 s for its turn is refused with `journal_unavailable` while the router refuses new requests for that reason.
Nothing of it was written.

**Test:** `tests/simulator/test_flex_queue.py::test_submissions_are_refused_in_time_during_a_journal_outage`

**Cost:** A client must resend the part of its batch that an outage refused.

**Failed attempts:** None.
