# K502: `hearthline up` does not start with a paused home

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After `hearthline node pause` for one of two homes, the next `hearthline up` on that state directory exited with 2 after 62 s: "the routers are not ready".

**Cause:** `wait_for_routers` expects every home in `local_node_count`, which counts only homes that offer a slot. The fix of [K409](K409.md) exempted a paused home only from the wait for its engines.

**Fix:** The expected count omits the homes that are paused when the wait begins.

**Test:** `tests/cluster/test_up.py::test_cluster_with_a_paused_home_is_ready`

**Cost:** None.

**Failed attempts:** None.
