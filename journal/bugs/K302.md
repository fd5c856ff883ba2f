# K302: A metro in the forwarding table stops all keyed requests until its bootstrap

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A new entry was generated and pushed. Before its bootstrap, the operator ran the `forwarding set` command that `generate` prints or, in a fleet that had one metro, restarted a router, which loaded the seed. 10 of 10 new keyed requests in the healthy metro then got 503 `metro_unavailable`. Requests without a key worked. A bootstrap first avoids it.

**Cause:** `ForwardingTable.list_earlier_owners` makes a metro that never settled an earlier owner of every key. `_build_table` in `cli/forwarding.py` leaves out a metro that is not up, but adds it again if the command names it.

**Fix:** The command leaves out every metro that is not in the table and does not answer, also from a first table, and refuses to give it a weight or a fixed tenant. The seed omits metros of weight 0.

**Test:** `tests/simulator/test_metro_changes.py`.

**Cost:** `forwarding show` lists an entry only after a `forwarding set`. Until then, as in [K202](K202.md), a key that a metro of weight 0 accepted before the fleet had a table is found only through that metro. A seed's metro with a weight must still be bootstrapped before keys work, because it cannot be told from one that is down and holds keys.

**Failed attempts:** None. Letting owners skip a silent metro was rejected, because it may hold keys.
