# K1823: Long answers block their tenant far below its spend limit

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** 8 answers without `max_tokens` cost 32 cents of a limit of 100. For 20 s of their 47, every other call got 429. When the limit was halved meanwhile, one got the final `organization_spend_limit_exceeded`. This is a regression from release 0.9.0.

**Cause:** Such an answer holds six times its output so far ([K1269](K1269.md)), and after its end it can count twice until the next settlement. The registry's cost includes that, and a holder took it as billed once it exceeded the lowered limit.

**Fix:** An answer holds only 2 s of further output, and its excess counts once. A holder with a recent lease no longer takes the registry's cost as billed.

**Test:** `tests/simulator/test_spend_conservation.py::test_running_answers_that_cost_a_third_of_the_limit_block_no_call`, `tests/simulator/test_spend_conservation.py::test_long_answers_below_nine_tenths_of_the_limit_are_neither_stopped_nor_refused`, `tests/router/test_spend_coordinator.py::test_lowered_limit_does_not_take_the_registrys_reservations_as_billed`
