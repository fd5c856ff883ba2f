# K300: A clean exit during a power cut left the owner's llama-server stopped

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With an external watchdog, power was cut to 0 W during a prefill. The agent and then the watchdog got SIGTERM and exited with 0. The engine stayed stopped after power returned.

**Cause:** No process was left to continue it.

**Fix:** The guard of [K194](K194.md).

**Test:** `tests/node/test_exits.py::test_engine_state_after_exits`, in the rows that restore power after the exits

**Cost:** As for K194.

**Failed attempts:** The exiting watchdog waited 30 s for the gauge, and then killed the engine if the lease covered its restart. That left the engine suspended during a cut, and is deleted.
