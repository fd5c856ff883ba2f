# K166: A revoked key worked for a moment after a restore

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A router that had restarted during the outage served a revoked key for up to 0.6 s, until another router wrote the revocation back.

**Cause:** It served as soon as it had read the restored registry.

**Fix:** Revocations are entries of the [registry log](../registry-log.md), which no restore touches. The journal's cache names the cluster ID under which it was last compared with the log, and a router that starts under another one accepts no key until it has read the log's end.
Before that, routers collected each other's copies and kept files of revocations, which failed while every router that knew a revocation was unreachable.

**Test:** `tests/simulator/test_registry_staleness.py::test_new_machine_never_accepts_a_key_that_was_revoked_after_the_backup`

**Failed attempts:** The first version read the record, the sessions and the registry one after another, and counted its 2 s from the end of the first
read. On a journal 100 ms away it started too late for an existing test.
Those reads also shifted the simulator's random sequence, and failed two tests that sat at their limits. The record is now read with the registry's
head. The start-up comparison between metros still shifts it, which showed that a slow router's expected share of forwarded requests was 33%, exactly
its test's limit. With 4 prior answers instead of 10 in `forwarding/load.py` it is 29%. That was measured only in the simulator, on ten seeds.

We had argued that no fix was possible, because a new machine has the same inputs whether or not a revocation followed the backup. That held only while the journal was its only input.
