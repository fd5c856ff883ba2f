# K98: A replaced replica stayed an etcd voter

**Status:** fixed.

**Found by:** an independent model-run test.

**Symptom:** After a replacement under a new name etcd had four voters. `status` exited 0, and one more failure stopped the metro.

**Cause:** A rejoining replica removed only a member of its own name.

**Fix:** A joining replica takes the vote of any member that its `replicas` does not list, within the bound of [K89](K89.md). The first replica by name removes any that remain, once all listed replicas vote
and list the same names. Until then `status` exits 1 and names them.

**Test:** `tests/journal/replicas/test_membership.py`.

**Cost:** That replica lists the members every 2 s.

**Failed attempts:** At first the leader removed them, and `status` asked only the leader. Both failed if an unlisted member led.
