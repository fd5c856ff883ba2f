# K161: Routers followed a revoked replica

**Status:** fixed.

**Found by:** an independent model-run test.

**Symptom:** `force-recovery` on a revoked machine took over the journal: outcomes gave 410, and it received new prompts.

**Cause:** Only the supervisors' HTTP session checked a server against the trust list.

**Fix:** `Endpoint` checks the server before each request and after each response, so open connections end too. That covers a router's store and witness, the supervisors and the commands,
whose HTTP session now checks as well. `etcdctl` is run only against a member that an `Endpoint` has just reached. A router reads the list from its journal credential's directory, takes a newer one from the supervisors, and saves that.

**Test:** `tests/journal/replicas/test_witnesses.py`.

**Cost:** Two set lookups for each call to etcd.

**Failed attempts:** None.
