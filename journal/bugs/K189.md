# K189: Deletes were missing from a tenant's share

**Status:** partly fixed. Beside other tenants' data, deletes through another router do not lower the count, so the tenant can get 503 although it holds nothing.
That is an expected failure in `tests/known_issues/test_partial_fixes.py`.

**Found by:** an independent model-run test.

**Symptom:** A tenant that had deleted everything was still refused, and one tenant's deletes filled etcd for another.

**Cause:** A delete lowered no count, and the pack that it rewrote was exempt and uncounted.

**Fix:** A delete, or the delivery of a `store: false` text, lowers the count at the router that handles it. No count exceeds the journal's
space in use, which covers part of the deletes through other routers. Rewritten bytes count separately for about two minutes, and deletes
get 503 once they equal the free space.

**Test:** `tests/journal/test_space.py`.

**Cost:** On a small or nearly full journal, a burst of deletes must be retried.

**Failed attempts:** None.
