# K112: A hung agent duplicated its generations until they ended

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After a SIGSTOP of the agent, two attempts computed for 35 s.

**Cause:** Only the agent enforced the 10 s timeout, and the watchdog acted only on the power lease.

**Fix:** The agent writes a heartbeat to the engine's record. After 10 s without one, the watchdog suspends an engine that has calls, until they are
cancelled.

**Test:** `tests/node/test_watchdog.py::test_calls_of_an_agent_that_hangs_are_suspended_after_10_s`

**Cost:** The record has 8 more bytes. A home with `watchdog = "off"` is not covered.

**Failed attempts:** None.
