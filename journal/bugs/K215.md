# K215: A removed metro made `forwarding set` refuse after 32 changes

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The table kept every routing, because the removed metro never settled again.

**Cause:** Each routing inherited all metros, and pruning waited for all of them.

**Fix:** `forwarding set` drops a metro that the admin file no longer has, if it had settled without a weight or a fixed tenant. Settlements reach the
other metros with the registry ([K204](K204.md)). The refusal now names `--lost`.

**Test:** None. Its test was deleted when idempotency keys and the forwarding table were redesigned.

**Cost:** None measured.

**Failed attempts:** None.
