# K1960: A router on a slow machine kept half of its traffic

**Status:** fixed

**Found by:** a model-run trace of the late streams of three metros on shared VMs. One of a metro's three machines lost 50 to 75% of its CPU time for tens of seconds. It still got about a fifth of the metro's calls, and half of its keyed ones met the entry's timeout.

**Cause:** A router's weight was the inverse of its mean answer time. That falls too slowly to take a slow router out of saturation, and omits the time that a call waits in its socket.

**Fix:** Routers report their event loop's mean lag, and the weight falls steeply with it. See [slow-routers.md](../slow-routers.md).

**Test:** `test_router_on_a_slow_machine_gets_little_traffic` in `tests/simulator/test_sites.py`.
