# K1561: The death of a machine's only router cut its streams

**Status:** fixed

**Found by:** a model-run review of the records of 0.9.0. In an hour of `soak.toml` at half size, a router's kill gave 255 SDK errors and 4.0 s of lost traffic.

**Cause:** That run had three routers on three machines, and the standby could replay only from a router of its own machine. So every stream of the dead router waited for its restart.
At a fifth of the size they were silent for 22 s. The standby gives up after 30 s, which probably explains the errors: that run's logs were not kept.
With two routers on each machine, as the scenario has at full size, the same kill cost 0.05 s and no error.

**Fix:** The standby also asks up to three other machines of the metro. See [standby.md](../standby.md#a-machine-with-one-router).

**Test:** `test_stream_of_a_machine_without_another_router_continues_from_another_machine` in `tests/faults/test_standby.py`.
