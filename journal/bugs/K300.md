# K300: A clean exit during a power cut leaves the owner's llama-server stopped

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With an external watchdog, power was cut to 0 W during a prefill. The agent and then the watchdog got SIGTERM and exited with 0. The engine stayed stopped after power returned. The fixes of K194 and K278 leave this case.

**Cause:** The suspended engine's gauge cannot answer, so `charged_count` stayed above 0, and `has_agent_exited` false. `ExternalEngine.close` therefore sent no SIGCONT.

**Fix:** An agent's exit beside a suspended engine is clean too.

**Test:** `test_suspended_engine_with_a_charged_call_runs_after_a_clean_exit` in `tests/node/test_engine_lifecycle.py`

**Cost:** As for K194, the engine runs its old work during the cut until it reads the cancels. If it was still computing a cancelled call when the agent exited, the watchdog's exit leaves it suspended, as in K278.

**Failed attempts:** None.
