# K810: What a stolen router can still do in other metros

**Status:** partly fixed

**Rank:** 1

**Issue:** A stolen router can learn API keys that have no public key, make keyed requests fail, make one run twice if its metro votes on that key, skew tenants' limits, and enrol homes that get its neighbours' prompts

**Workaround:** Rotate such keys, and [revoke the router](../../docs/credentials.md#revoke-a-machine)

**Found by:** the design of K622's fix

**Fixed since 0.9.0:**

- It could free the key of any request. A voter now replaces another metro's claim only after its retention, or if that metro confirms that the request has not won.
- It could make itself the only voter, or hide every claim, by rewriting `claims/homes`. A metro now keeps its salt and the known journals, and takes the voters from the signed forwarding table.
- Its homes got any metro's prompts ([K1373](K1373.md)), and the exporter's token opened any metro ([K1382](K1382.md)).

**Cause:** Each remaining power follows from another promise.

- *Keys with only a hash.* A metro that knows only a key's SHA-256 can verify nothing but the key itself, short of a zero-knowledge proof of that hash. If it believed the caller instead, a thief could act for every such key without ever seeing one. No router may register a public key, because a thief would register its own.
- *Its own votes.* New keys must work while one of three voters is down, so two votes decide. Two such pairs can share only the thief, which votes for both. Excluding that needs four voters and three votes, which a fleet of three metros does not have. For the same reason, it can fail a key by voting against every claim while another voter is down.
- *Limits.* Only a metro sees the work of its homes, so nobody can check its reports of use. The limits themselves stay as they were set.
- *Its neighbours' prompts.* A metro enrols its own homes, and neighbours share their homes.

Two more are not shown to be limits. It can add voters to `claims/homes`, so that keyed calls get 503. For 26 hours after a change of metros, it can remove the earlier voters there. Signing each change of that object with an operator's token would end both, but its changes follow each metro's progress, and no operator is present then.

**Test:** `tests/simulator/test_key_voters.py`

**Failed attempts:** [The design](../stolen-routers.md) has the rejected options.
