# K1042: Some simulations pass only with their present random draws

**Severity:** checks

**Issue:** At least ten simulations can fail after an unrelated change that shifts the simulator's random draws

**Status:** open

**Found by:** two runs of the simulations with a suffix on every purpose in `Scheduler.create_rng`, and scans of single tests. See [test-suite.md](../test-suite.md#other-random-draws).

**Cause:** Each test is deterministic, but is close to a limit, or assumes one order of events. All are in `tests/simulator`:

| Test | Why it can fail |
|---|---|
| `test_sustained_overload_keeps_92_percent_of_the_peak_goodput` | Its first seed had 92.3%, and seeds differ by about one point |
| `test_overload_serves_99_percent_of_the_requests_within_a_share` | One run's onset had 98.96% |
| `test_crashing_requests_fail_alone_and_their_tenant_is_stopped` | [K661](K661.md) |
| `test_queued_prompts_count_until_their_requests_end` | For 2 of 7 suffixes a status arrived during the first burst, which then stored 1.98 instead of 1.56 MB of 2.4 MB. The test expects the second burst to equal it |
| `test_only_the_deferral_keeps_a_refusal_from_being_billed` | It assumes that the client picks the first router |
| `test_request_runs_once_if_its_refused_record_is_adopted` | For 2 of 8 suffixes the refused record never committed, so the fault was not injected |
| `test_random_faults_expose_a_write_by_an_ended_session` | Its few seeds can miss the planted bug |
| `test_flood_of_long_prompts_leaves_a_fast_gpu_of_a_small_fleet` | An expected failure of [K51](K51.md), which did not fail as expected for one suffix. That was not traced |
| `test_retries_take_no_slots_from_first_attempts` | At one commit its shares differed by 2.1 and 2.6 points, against a limit of 2 |
| `test_restored_journal_serves_no_older_outcome_while_the_object_store_is_down` | At one commit the deleted request got `request_deleted`, which is true, instead of `archive_unavailable` |

**Failed attempts:** Partitioning whichever router creates the record made the fifth test miss its planted bug.
