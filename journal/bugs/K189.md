# K189: Deletes were missing from a tenant's share

**Status:** fixed

**Found by:** an independent model-run test.

**Symptom:** A tenant that had deleted everything was still refused, and one tenant's deletes filled etcd for another.

**Cause:** A delete lowered no count, and the pack that it rewrote was exempt and uncounted.

**Fix:** A router remembers what it has counted for its last 10,000 outcomes, and the counters that routers exchange list the deleted IDs. No count exceeds the journal's space in use.

**Test:** `tests/simulator/test_deletes.py::test_deletes_through_another_router_lower_the_writers_count`

**Cost:** About 2 MB in each router.

**Failed attempts:** With its writer's ID, the outcome of a tiny flex request outgrew its prompt, and such work stopped on a full journal.
