# K53: A home can exceed its budget after a freeze, or with wrong watts

**Status:** partly fixed

**Rank:** 1

**Issue:** A home can exceed its budget for 0.5 s after a freeze, or if its configured watts are too low and its GPU's driver reports no limit

**Workaround:** Set the watts from the GPU's power limit

**Found by:** the project's records

**Symptom:** Work outlived a cut with `watchdog = "off"` and a hung agent or engine, and for up to 0.5 s after a frozen machine resumed. Watts that were configured too low exceeded any budget.

**Cause:** In each case the node lacked the control or the information.

**Fix:** With `watchdog = "off"`, only the testbed's fake engines get work. Every 2 s the watchdog reads the enforced power limit of the NVIDIA, AMD or Intel GPUs that hold each engine's model. If that exceeds `idle_watts` plus `active_watts`, agent and watchdog count it instead ([power-lease.md](../power-lease.md#configured-watts-that-are-too-low)). On real processes with a mock `nvidia-smi`, a home whose limit was 1 W above its budget offered no slot, and served again at 1 W more. No GPU was available for a test.

**Test:** `tests/node/test_power_limits.py`, whose last test shows the open part; `tests/node/test_limit_changes.py::test_real_engine_gets_no_work_without_a_watchdog`. `tests/node/test_reclaim.py::test_home_without_a_watchdog_stops_an_engine_that_ignores_cancels` still fails for a fake engine, which draws no power.

**Cost:** A home with a real engine and "off" must be configured again. Two runs of `nvidia-smi` every 2 s, or on AMD and Intel one of `grep` for each process of an engine. A GPU that is configured below its limit, against the manual, needs a budget for the limit.

**Why it remains:** No program on the node can end either case.

- *Wrong watts without a reported limit,* which includes the host's share. Take two homes with the same configuration, panel and readings, which draw different power. The agent gets the same inputs in both, so it runs the same work. It could keep the second within its budget only by running nothing in the first.
- *A freeze.* A hypervisor can pause a machine between any two instructions, with no notice, and the panel can lower the budget meanwhile. At the thaw, the GPU continues the kernels that are already queued before any process runs. So the delay can shrink but not reach 0, unless no work is ever queued.

**Failed attempts:** For the freeze, a prototype checked the lease every 5 ms instead of 250 ms, and read no gauge first. All processes of a home were stopped, the budget was cut, and they were continued. The engine then ran for 6, 6 and 31 ms, against 61 to 66 ms. That shortens the overrun without ending it, at 50 times the wakeups, so it was not kept.
