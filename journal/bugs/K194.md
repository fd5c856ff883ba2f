# K194: Abandoned work could run through a cut after a clean exit

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The idle engine was stopped seconds after the agent's exit, and nothing continued it. After the first fix, which released the engine at the last exit, a cancelled prefill could run during a cut.

**Cause:** The last process to exit had to either release the engine or leave it suspended.

**Fix:** A watchdog that exits while an owner's engine is suspended or may have work leaves a [guard](../power-lease.md#the-last-process-to-exit). The guard enforces the lease, continues the engine when power returns, and exits after 120 s of running time.

**Test:** `tests/node/test_exits.py::test_engine_state_after_exits`, in the rows with a cut after the watchdog's exit

**Cost:** One Python process for 120 s after such an exit. A service manager that ends a unit's remaining processes also ends the guard, which releases the engine as before. With such a unit, stopping the watchdog before the agent now leaves an engine with possible work suspended, because the handover to the agent is deleted. The sample unit has `KillMode=process`.
