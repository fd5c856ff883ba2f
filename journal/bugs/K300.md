# K300: A clean exit during a power cut leaves the owner's llama-server stopped

**Status:** open

**Found by:** an independent model-run test

**Symptom:** With an external watchdog, power was cut to 0 W during a prefill. The agent and then the watchdog got SIGTERM and exited with 0. The engine stayed stopped after power returned. The fixes of K194 and K278 leave this case.

**Cause:** The suspended engine's gauge cannot answer, so `charged_count` stays above 0, and `is_in_prefill` in `serve_node` covers only hidden prefills. `has_agent_exited` stays false, so `ExternalEngine.close` sends no SIGCONT.

**Fix:** None yet.

**Test:** `tests/known_issues/test_engine_lifecycle.py::test_suspended_engine_with_a_charged_call_runs_after_a_clean_exit` (an expected failure). It sets the engine's record directly, and the engine is a stand-in process.

**Cost:** None.

**Failed attempts:** No fix has been attempted.
