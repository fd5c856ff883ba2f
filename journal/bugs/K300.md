# K300: A clean exit during a power cut leaves the owner's llama-server stopped

**Issue:** Your own engine can stay suspended if the agent and the watchdog exit during a power cut

**Workaround:** Send it SIGCONT

**Status:** partly fixed

**Rank:** 2

**Found by:** an independent model-run test

**Symptom:** With an external watchdog, power was cut to 0 W during a prefill. The agent and then the watchdog got SIGTERM and exited with 0. The engine stayed stopped after power returned. The fixes of K194 and K278 leave this case.

**Cause:** The suspended engine's gauge cannot answer, so `charged_count` stayed above 0, and `has_agent_exited` false. `ExternalEngine.close` therefore sent no SIGCONT.

**Fix:** An agent's exit beside a suspended engine is clean too. If the engine was still computing a cancelled call at the agent's exit, the watchdog goes on enforcing for up to 30 s after its own SIGTERM, and cancels the stop timer once the gauge reads 0.

If the gauge still shows work then, and the lease covers a model load, the watchdog kills the engine, as it does any that ignores a cancel. Its service manager restarts it.

Still open: during a cut, that engine stays suspended. No fix is possible within the lease. A stopped process can be continued, which runs work that is known to ignore its cancel; or killed, which loads a model during the cut ([K404](K404.md)); or left. Waiting for power means that the watchdog does not exit.

**Test:** `test_suspended_engine_with_a_charged_call_runs_after_a_clean_exit` and `test_engine_that_drops_a_call_after_the_agents_exit_outlives_the_watchdog` in `tests/node/test_engine_lifecycle.py`. The open part is in `tests/node/test_engine_lifecycle.py::test_engine_that_a_cut_suspends_after_the_agents_exit_is_continued`. `test_engine_that_ignores_a_cancel_is_killed_at_the_last_exit_only_under_a_lease` shows the kill.

**Cost:** As for K194, the engine runs its old work during the cut until it reads the cancels. The watchdog's exit can take 30 s. A gauge also counts the owner's own requests, which the kill then ends.

**Failed attempts:** None.
