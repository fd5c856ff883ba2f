# K810: What a stolen router can still do in other metros

**Status:** partly fixed

**Rank:** 1

**Issue:** A stolen router can learn API keys that have no public key, make keyed requests fail, make one run twice if its metro votes on that key, skew tenants' limits, and enrol homes that get its neighbours' prompts

**Workaround:** Rotate such keys, and [revoke the router](../../docs/credentials.md#revoke-a-machine)

**Found by:** the design of K622's fix

**Fixed since 0.9.0:**

- It could free the key of any request. A voter now replaces another metro's claim only after its retention, or if that metro confirms that the request has not won.
- It could make itself the only voter, or hide every claim, by rewriting `claims/homes`. A metro now keeps its salt and the known journals, and takes the voters from the signed forwarding table.
- It could drop the earlier voters for 26 hours after a change of metros. A metro now drops a set only for settlements that their own metros have signed, and restores the others.
- It could add voters, so that keyed calls got 503. A metro now removes new sets while the signed table is unchanged and all its metros have journals.
- It could add voters during any change of the table. A metro that has missed no table now computes the next set itself, if every metro of both tables has a journal.
- It could stop every change of voters with a forged `routing_version`. A metro now reads the registry's log, and ignores a version that this lacks.
- Its homes got any metro's prompts ([K1373](K1373.md)), and the exporter's token opened any metro ([K1382](K1382.md)).

**Cause:** Each remaining power follows from another promise.

- *Keys with only a hash.* A metro that knows only a key's SHA-256 can verify nothing but the key itself, short of a zero-knowledge proof of that hash. If it believed the caller instead, a thief could act for every such key without ever seeing one. No router may register a public key, because a thief would register its own.
- *Its own votes.* New keys must work while one of three voters is down, so two votes decide. Two such pairs can share only the thief, which votes for both. Excluding that needs four voters and three votes, which a fleet of three metros does not have. For the same reason, it can fail a key by voting against every claim while another voter is down.
- *Limits.* Only a metro sees the work of its homes, so nobody can check its reports of use. The limits themselves stay as they were set.
- *Its neighbours' prompts.* A metro enrols its own homes, and neighbours share their homes.

Two windows in `claims/homes` are not shown to be limits. A metro accepts added voters after it has missed a table, and while a listed metro has never started: it keeps no earlier table to check them against.
A new metro trusts its first read, until another restores the object about 2 s later.
Deriving the voters from the registry's log would end both, but routers of 0.9.0 cannot decode such entries.

**Cost:** A router of 0.9.0 signs nothing, so a change of metros settles only once every metro is upgraded.

**Test:** `tests/simulator/test_key_voters.py`, which has the first window as an expected failure

**Failed attempts:** [The design](../stolen-routers.md) has the rejected options. For the first window, a prototype refused each new set that the present table could not have produced. That stopped a single forged write.
But a metro that has missed a table must take that table's set later, when the others restore it. In the simulator, a thief that wrote a valid set above its forged one, and then wrote both again, got through in the same way.
The second attempt predicts the next set instead, with its version. It is in the product, and stops that thief in an ordinary change. With a listed metro that has never started, the same test still fails: the sets then depend on the order in which metros start, which only the shared object records.
