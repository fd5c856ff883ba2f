# K760: Some simulator tests pass only for their seeds

**Severity:** checks

**Issue:** Seven simulator tests of refusals, audits and overload fail if the simulation draws other random numbers, so each shows its property for one seed only

**Status:** open

**Found by:** a change that added one idle simulated process. Each process's generator is seeded with its index, so every later process drew other numbers.

**Symptom:** In `tests/simulator`, these failed: `test_first_grant.py::test_refused_key_runs_once_for_its_repeats` (two cases), `test_forwarded_refusals.py::test_second_metro_is_asked_only_if_it_can_answer_in_time`,
three cases in `test_audits.py` in which a bad home was not quarantined in time, and the goodput test of [K80](K80.md).

**Failed attempts:** None. The process was removed, which restored the draws. Whether the tests or the product are marginal was not examined.
