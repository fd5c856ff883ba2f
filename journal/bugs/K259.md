# K259: One tenant's adopted backlog took all flex memory

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After a router's planned restart, the survivor refused every other tenant's flex requests.

**Cause:** Adopted prompts were charged to the shared budget without any check.

**Fix:** An adopted prompt counts only against its own tenant's share. A router whose flex prompts have reached 1,000 MiB leaves further queued ones
in the journal, for a router with room.

**Test:** `tests/simulator/test_adoption.py::test_adopted_flex_backlog_is_bounded_and_leaves_memory_for_other_tenants`

**Cost:** After an adoption a router can hold about twice its limit. Started requests, and those for which a client asks, are adopted regardless. A
request that stays in the journal gets its `no_capacity` only once it is adopted.

**Failed attempts:** None.
