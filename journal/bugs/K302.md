# K302: A metro in the forwarding table stops all keyed requests until its bootstrap

**Severity:** availability

**Issue:** New keyed requests get 503 while the fleet's first forwarding table, or that of a new metro which started cut off, names a metro that has not been bootstrapped

**Workaround:** Bootstrap a second metro before any router restart or `forwarding set`

**Status:** partly fixed. Open for the first table of a fleet.

**Found by:** an independent model-run test

**Symptom:** A new entry was generated and pushed. Before its bootstrap, the operator ran the `forwarding set` command that `generate` prints or, in a fleet that had one metro, restarted a router, which loaded the seed. 10 of 10 new keyed requests in the healthy metro then got 503 `metro_unavailable`. Requests without a key worked. A bootstrap first avoids it.

**Cause:** `ForwardingTable.list_earlier_owners` makes a metro that never settled an earlier owner of every key. `_build_table` in `cli/forwarding.py` leaves out a metro that is not up, but adds it again if the command names it.

**Fix:** The command does not add a metro that does not answer to an existing table, and refuses to give it a weight or a fixed tenant.

**Test:** `tests/simulator/test_metro_changes.py`. The open part: `tests/known_issues/test_metros.py::test_seed_with_a_new_entry_does_not_block_keys`.

**Cost:** `forwarding show` lists a later entry only after a `forwarding set` that it has answered.

**Failed attempts:** Leaving such a metro out of the first table too made keys run twice ([K349](K349.md)), and was undone. A metro that has
no journal yet cannot be told from one that is down and holds keys, so owners cannot skip a silent one either.
