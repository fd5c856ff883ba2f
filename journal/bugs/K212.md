# K212: A new `ports.router_api` took the machine down

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** During `push --restart`, HAProxy had no router for as long as the last one drained. A push without `--restart` would have pointed it at
closed ports.

**Cause:** HAProxy got all new ports at once, after the last restart.

**Fix:** Its file keeps each running router's old address until that router has restarted, and it is reloaded after each. An interrupted push
continues from that file. Without `--restart`, the installer refuses the change.

**Test:** `tests/operations/test_installer.py::test_proxy_follows_each_router_to_its_new_port` and
`test_new_router_port_is_refused_without_a_restart`.

**Cost:** One reload for each router. The new ports must not overlap those that the machine's other routers still use.

**Failed attempts:** Listing the old and the new ports together was rejected: after a reload HAProxy tries closed ports until its first check.
