# K1042: Some simulations pass only with their present random draws

**Issue:** About ten simulations can fail after an unrelated change that shifts the simulator's random draws

**Status:** partly fixed

**Rank:** check

**Found by:** two runs of the simulations with a suffix on every purpose in `Scheduler.create_rng`, and scans of single tests. See [test-suite.md](../test-suite.md#other-random-draws).

**Cause:** Each test is deterministic, but is close to a limit, or assumes one order of events. All are in `tests/simulator`:

| Test | Why it can fail |
|---|---|
| `test_sustained_overload_keeps_92_percent_of_the_peak_goodput` | Its first seed had 92.3%, and seeds differ by about one point |
| `test_overload_serves_99_percent_of_the_requests_within_a_share` | One run's onset had 98.96% |
| `test_request_runs_once_if_its_refused_record_is_adopted` | For 2 of 8 suffixes the refused record never committed, so the fault was not injected |
| `test_stalled_router_starts_no_request_late` | 1 of 12 seeds of 0.9.0 had a late start. That was not traced |
| `test_crashing_requests_fail_alone_and_their_tenant_is_stopped` | [K661](K661.md) |
| `test_long_prompts_are_accepted_while_links_turn_gray` | 4 of 32 runs had one refusal ([K86](K86.md)) |
| `test_long_prompts_of_a_burst_each_get_a_fast_gpu` | 3 of 150 runs had a late prompt ([K2193](K2193.md)) |
| `test_retries_take_no_slots_from_first_attempts` | At one commit its shares differed by 2.1 and 2.6 points, against a limit of 2 |
| `test_restored_journal_serves_no_older_outcome_while_the_object_store_is_down` | At one commit the deleted request got `request_deleted`, which is true, instead of `archive_unavailable` |

**Fix:** Nine tests no longer depend on their draws.

| Test | Change |
|---|---|
| `test_queued_prompts_count_until_their_requests_end` | No status arrives during a burst, as with its original draws |
| `test_only_the_deferral_keeps_a_refusal_from_being_billed` | It cuts off the router that first creates the record |
| `test_creation_that_was_never_sent_is_refused_and_stores_nothing` | It takes the earliest run, and not that of the first home |
| `test_random_faults_expose_a_write_by_an_ended_session` | It delays adoptions by 2 s, and then one seed in 20 finds the planted bug. That is weaker: without the delay, a search had found nothing after 11 minutes. A scripted test shows the bug without a delay |
| `test_only_a_long_prompt_interrupts_flex_work_for_a_faster_gpu` | The fast GPU wins only about half of the draws, so its one run passed by luck. It now needs one of 16 runs, against none without the fix |
| `test_idle_fleet_refuses_nothing_when_every_link_turns_gray` | Its one run had a refusal for 9 of 48 draws ([K86](K86.md)). Now no run without loss may have one, nor the median of 15 runs with loss |
| `test_metro_serves_and_expires_outcomes_after_corruption_of` | It expects an intact answer if the archiver had read it just before the corruption |
| The expected failures of [K51](K51.md) and [K1043](K1043.md) | They try seeds until one fails |

**Failed attempts:** The tests of K661 and K86 were changed to bound the refusals of 8 and 12 runs, and the test of the ended session to delay the sweep. An independent model-run review found all three weaker, so they were restored. The last one has since got that delay again, because its three seeds stopped finding the bug.
