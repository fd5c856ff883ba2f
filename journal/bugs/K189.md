# K189: Deletes were missing from a tenant's share

**Status:** partly fixed

**Severity:** availability

**Issue:** On a nearly full journal, a tenant that has deleted its responses through another router can still get 503 `journal_unavailable` for a few minutes

**Workaround:** Retry, or raise the journal's quota

**Found by:** an independent model-run test.

**Symptom:** A tenant that had deleted everything was still refused, and one tenant's deletes filled etcd for another.

**Cause:** A delete lowered no count, and the pack that it rewrote was exempt and uncounted.

**Fix:** A delete lowers the count at the router that executes it. No count exceeds the journal's space in use.

**Why it remains:** The fix for other routers was lost with the archive: no router tells the writer of a delete any more. The writer's count only decays,
with a time constant of 150 s for an outcome. In the test, the sixth of 40 submissions is refused; all were accepted before.

**Test:** `tests/known_issues/test_deletes.py::test_deletes_through_another_router_lower_the_writers_count` is an expected failure.

**Cost:** None.

**Failed attempts:** None.
