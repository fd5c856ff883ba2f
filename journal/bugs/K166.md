# K166: A revoked key worked for a moment after a restore

**Severity:** wrong

**Issue:** After a restore, a key that was revoked since the backup is accepted while every router that saw the revocation is down or partitioned, or has lost its `witness_directory`

**Workaround:** Start the old routers first, or repeat such revocations

**Status:** partly fixed. The key is accepted after a restore while no router that is reachable has the revocation, in memory or on its disk.
That is an expected failure in `tests/known_issues/test_partial_fixes.py`.

**Found by:** an independent model-run test

**Symptom:** A router that had restarted during the outage served a revoked key for up to 0.6 s, until another router wrote the revocation back.

**Cause:** It served as soon as it had read the restored registry.

**Fix:** The journal stores the cluster ID under which its registry was verified. A router that reads another one accepts no key and is not ready
until it has waited 2 s for running routers, merged the copy of each one that has a session, and tried every other metro. See
`router/registry/verification.py`. Each router also syncs every revocation that it sees to `revocations-ID.db` in its `witness_directory`, and starts with
those. The router that handles the command does so before it answers.

**Test:** `tests/simulator/test_registry_staleness.py::test_restarted_router_never_accepts_a_key_that_was_revoked_after_the_backup` and the last tests
of that file, `tests/journal/test_revocation_log.py`, and `tests/operations/test_disaster_recovery.py::test_router_that_restarts_with_a_restore_revives_no_key`.

**Cost:** Service resumes about 2 s later after a restore, a forced recovery or a bootstrap, and up to 3 s later while another metro is unreachable.
If the only router that knows a revocation reaches neither the journal nor its peers in that time, it counts as not running.
Each revocation costs a local sync at every router. If that file is unwritable, the router logs it and retries, and the command still succeeds.

**Failed attempts:** The first version read the record, the sessions and the registry one after another, and counted its 2 s from the end of the first
read. On a journal 100 ms away it started too late for an existing test.
Those reads also shifted the simulator's random sequence, and failed two tests that sat at their limits. The record is now read with the registry's
head. The start-up comparison between metros still shifts it, which showed that a slow router's expected share of forwarded requests was 33%, exactly
its test's limit. With 4 prior answers instead of 10 in `forwarding/load.py` it is 29%. That was measured only in the simulator, on ten seeds.

No fix is possible for the rest. A router on a new machine, with a restored journal and no reachable peer, has the same inputs whether or not a revocation followed
the backup. It could only refuse every key until each earlier router returns, which a lost machine never does, and the backup does not even name routers that were added after it.
