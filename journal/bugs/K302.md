# K302: A metro in the forwarding table stops all keyed requests until its bootstrap

**Status:** open

**Found by:** an independent model-run test

**Symptom:** A new entry was generated and pushed. Before its bootstrap, the operator ran the `forwarding set` command that `generate` prints or, in a fleet that had one metro, restarted a router, which loaded the seed. 10 of 10 new keyed requests in the healthy metro then got 503 `metro_unavailable`. Requests without a key worked. A bootstrap first avoids it.

**Cause:** `ForwardingTable.list_earlier_owners` makes a metro that never settled an earlier owner of every key. `_build_table` in `cli/forwarding.py` leaves out a metro that is not up, but adds it again if the command names it.

**Fix:** None yet.

**Test:** `tests/known_issues/test_metro_changes.py::test_new_entry_does_not_block_keys_before_its_bootstrap` (an expected failure). It covers the command's table, not the seed.

**Cost:** None.

**Failed attempts:** No fix has been attempted.
