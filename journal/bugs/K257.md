# K257: The watchdog suspends a live prefill in favour of a cancelled one

**Status:** open

**Found by:** an independent model-run test

**Symptom:** Two vLLM mocks shared a constant budget for one working GPU. A client cancelled a prefill on GPU 1. The watchdog then suspended GPU 0 in
another request's prefill, whose first token took 119 s instead of 1.5 s.

**Cause:** The gauge hides the live prefill, so `_measure_calls` sets its `call_count` to 0. `get_priority` (`node/watchdog/enforcer.py`) then takes
both engines for expendable, and GPU 1 keeps the budget for `HIDDEN_WORK_TIMEOUT_S`.

**Test:** `tests/known_issues/test_operator_finds.py::test_watchdog_suspends_a_cancelled_prefill_before_a_live_one`.
