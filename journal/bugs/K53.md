# K53: A home can exceed its budget without a watchdog, after a freeze, or with wrong watts

**Issue:** A home can exceed its budget for 0.5 s after a freeze, or if its configured watts are too low

**Workaround:** Limit the GPU's power

**Status:** partly fixed

**Rank:** 1

**Found by:** the project's records

**Symptom:** Work outlives a cut with `watchdog = "off"` and a hung agent or engine, and for up to 0.5 s after a frozen machine resumes. Watts that are configured too low exceed any budget.

**Cause:** In each case the node lacks the control or the information.

**Fix:** With `watchdog = "off"`, only the testbed's fake engines get work. The other two cases are open. A frozen machine runs no code, and at the thaw the kernel decides whether the engine or the watchdog runs first. The panel reports no draw, so wrong watts look the same as right ones; that needs a meter or the GPU's sensor.

**Test:** `tests/node/test_limit_changes.py::test_real_engine_gets_no_work_without_a_watchdog`. `tests/node/test_reclaim.py::test_home_without_a_watchdog_stops_an_engine_that_ignores_cancels` still fails for a fake engine, which draws no power.

**Cost:** A home with a real engine and "off" must be configured again.

**Why it remains:** No program on the node can end either case.

- *Wrong watts.* Take two homes with the same configuration and panel, whose GPUs draw different power. The agent gets the same inputs in both, so it runs the same work. It could keep the second within its budget only by running nothing in the first. A measurement of the draw would tell them apart, which is a new input and needs a meter or a GPU to test it on.
- *A freeze.* A hypervisor can pause a machine between any two instructions, with no notice, and the panel can lower the budget meanwhile. At the thaw, the GPU continues the kernels that are already queued before any process runs. So the delay can shrink but not reach 0, unless no work is ever queued.

**Failed attempts:** None was run. An agent that signalled engines with "off" would not cover its own hang, and a second process that does is the watchdog. A hook before a suspend to RAM would not cover a hypervisor's pause.
