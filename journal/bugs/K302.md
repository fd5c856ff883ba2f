# K302: A metro in the forwarding table stops all keyed requests until its bootstrap

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A new entry was generated and pushed. Before its bootstrap, the operator ran the `forwarding set` command that `generate` prints or, in a fleet that had one metro, restarted a router, which loaded the seed. 10 of 10 new keyed requests in the healthy metro then got 503 `metro_unavailable`. Requests without a key worked. A bootstrap first avoids it.

**Cause:** `ForwardingTable.list_earlier_owners` makes a metro that never settled an earlier owner of every key. `_build_table` in `cli/forwarding.py` leaves out a metro that is not up, but adds it again if the command names it.

**Fix:** A metro becomes a voter only after its journal has registered in the object store, which precedes its first key. So a metro that is down can be told from one that has never run.

**Test:** `tests/simulator/test_keys.py::test_metro_that_has_never_had_a_journal_blocks_no_key`

**Failed attempts:** Leaving such a metro out of the first table too made keys run twice ([K349](K349.md)), and was undone. A metro that has
no journal yet cannot be told from one that is down and holds keys, so owners cannot skip a silent one either.
