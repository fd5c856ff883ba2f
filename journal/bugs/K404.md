# K404: A continued engine computes calls whose requests have moved

**Issue:** Your own engine, once continued, briefly computes requests that have already moved

**Workaround:** Use a managed engine

**Status:** partly fixed

**Rank:** 2

**Found by:** the scenario `managed-engines` of `scripts/check-promises`

**Symptom:** The agent was paused during a cut, so the watchdog suspended the engine. The agent then cancelled the calls, and their requests started elsewhere. 0.7 s later power returned, and the engine had the old calls for 0.5 ms before it read the cancels. A real engine would finish its step, or its part of a prefill.

**Cause:** A suspended process cannot read a cancel, and the agent reports the stop after 1 s without the engine's answer. It needs no starved core, only a next attempt that runs when power returns.

**Fix:** A managed engine that was suspended with charged calls is killed instead of continued, and restarted.

Still open: an owner's engine is continued, so the scenario `homes` can fail, as it did with seed 2. A kill would end its owner's own work, and nothing may restart it. Withholding the stop would delay the request for the whole cut.

**Test:** `test_managed_engine_never_continues_calls_that_have_moved` in `tests/node/test_watchdog.py`. The open part is in `tests/node/test_watchdog.py::test_owners_engine_never_continues_calls_that_have_moved`.

**Cost:** A model load and the prefix cache, whenever a hung agent or watchdog, or a freeze, gets a busy managed engine suspended.

**Failed attempts:** A prototype killed the owner's engine too. It passed the expected failure, and broke the lease: with a mock engine under a service manager, a second cut 1 s later found it loading, and it went on for 9.6 s. That led to [K465](K465.md). With that fix, and a manager that restarts after 5 s, the load still began 4.7 s into a cut to 0 W, and ran for 0.25 s until the watchdog found the process. A late `pid_path` would prolong that. It was not kept.

So only a kill ends the overlap: a continued process finishes the step that it was in, even if its HTTP server runs first. A kill after every hang of the agent or freeze of the home would end the owner's own requests and cost a model load, which is worse than this bug. [K31](K31.md) kills only an engine that has been unusable for 60 s. The overlap is under the lease, and its output is discarded and unbilled.
