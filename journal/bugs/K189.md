# K189: Deletes were missing from a tenant's share

**Status:** fixed

**Found by:** an independent model-run test.

**Symptom:** A tenant that had deleted everything was still refused, and one tenant's deletes filled etcd for another.

**Cause:** A delete lowered no count, and the pack that it rewrote was exempt and uncounted.

**Fix:** A delete, or the delivery of a `store: false` text, lowers the count at the router that wrote the outcome. The outcome names that router,
and the deleting one tells it with its next `Counters`. No count exceeds the journal's space in use. Rewritten bytes count separately for about two minutes, and deletes
get 503 once they equal the free space.

**Test:** `tests/journal/test_space.py`, and `tests/simulator/test_journal_shares.py::test_deletes_through_another_router_lower_the_writers_count`.

**Cost:** On a small or nearly full journal, a burst of deletes must be retried. An outcome has about 25 more bytes before compression.
If a link loses the report, or a router of 0.7.0 takes part, the count falls only with time.

**Failed attempts:** None.
