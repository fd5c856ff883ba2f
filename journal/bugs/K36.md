# K36: A home of 0.6.0 accepts a revoked router

**Status:** removed

**Found by:** the project's records

**Fix:** Routers refuse a home of 0.6.0, so it serves nobody until its upgrade.

**Test:** `tests/router/test_node_input.py::test_unsupported_agent_is_told_which_release_it_needs`

**Failed attempts:** None was built; this is an argument, not a measurement.
