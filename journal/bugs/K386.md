# K386: After an agent's exit in a prefill, each later cut killed the owner's idle Ollama

**Status:** fixed

**Found by:** an independent model-run test on real engines

**Symptom:** A cut suspended the idle engine, and the return of power killed it, even after the engine's restart.

**Cause:** Only an agent cleared `charged_count` and an infinite `hidden_work_until`, so the watchdog saw an engine that kept its old work. Likewise, a killed agent's `uncancelled_count` kept an engine suspended until the next agent started.

**Fix:** While no agent holds its lock, the watchdog releases its calls as the next agent would: at a gauge of 0, or as abandoned work after 2 s without a gauge. They stay charged while the gauge shows work or times out.

**Test:** `tests/node/test_orphaned_calls.py`, and the rows with `cycle_power` in `tests/node/test_exits.py`

**Cost:** An engine without a gauge that ignores the disconnect is continued under a lease that covers it, as it is beside a live agent.

**Failed attempts:** None.
