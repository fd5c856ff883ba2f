# K64: `fleet run` ignored `load_balancer`, and listed a stall twice

**Status:** fixed

**Found by:** the project's records

**Symptom:** A scenario with HAProxy ran without it, and without a word.

**Cause:** Only `bench` starts one. The fleet's and the common report each listed the stalls.

**Fix:** `fleet prepare` refuses such a scenario. A fleet's report lists a stall once, with its machine.

**Test:** `tests/metros/test_fleet_inputs.py::test_load_balancer_is_refused_instead_of_ignored`, and
`tests/metros/test_fleet_validity.py::test_stalled_machine_invalidates_only_its_metro_and_window`

**Cost:** None measured.

**Failed attempts:** None.
