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

**Failed attempts:** None was run, because each case lacks something that no code on the node can supply. An agent that signalled engines with "off" would not cover its own hang, and a second process that does is the watchdog. A hook before a suspend to RAM would not cover a hypervisor's pause, which gives no notice. A GPU's own sensor could replace the meter, but that needs a GPU to test it on.
