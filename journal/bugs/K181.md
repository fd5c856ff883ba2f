# K181: One tenant's idempotency keys ended every router

**Status:** fixed.

**Found by:** an independent model-run test.

**Symptom:** Routers exited in a loop with `ValueError: transaction has 8419748 bytes`.

**Cause:** A batch rewrote up to 250 unbounded buckets, a tenant can choose its keys' buckets, and any exception ended the maintenance loop
and the router.

**Fix:** A bucket takes 256 claims, and a batch only as many buckets as fit beside its packs. Other claims keep their own keys until they
expire. An unexpected exception in a maintenance step is logged, and the other steps and key ranges continue.

**Test:** `tests/simulator/test_journal_integrity.py::test_outcomes_expire_although_another_step_always_fails`. The buckets of claims are gone.

**Cost:** Beyond about 8 million live keys, further keys are separate values, which slows etcd's compaction. That was not measured.

**Failed attempts:** None.
