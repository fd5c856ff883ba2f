# K202: Keys ran twice when a metro joined the fleet

**Severity:** wrong

**Issue:** A metro that has served on its own joins a fleet that has a forwarding table. Until a `forwarding set` adds it, a repeat of its earlier keys through another metro runs and is billed again while it is unready or unreachable

**Workaround:** Run `forwarding set`, and check `forwarding show`, before its clients use other metros

**Status:** partly fixed

**Found by:** an independent model-run test

**Symptom:** A metro accepted keyed requests and then got the fleet's table. Their repeats went to other metros, and ran and were billed again.

**Cause:** Keys from before the table were looked for only until the table's first pruning, whichever metro had joined since.

**Fix:** An owner asks every metro of the current routing that has not settled on a routing which the table still has. A metro that the table does not
name yet looks in its own journal before it forwards a keyed request. `forwarding set` adds a metro to an existing table unasked only once it answers, so that one which is not up
yet blocks no key. Before that, an owner asks a configured metro outside the table while one of its routers is ready.

**Test:** `tests/journal/test_routing.py::test_metro_that_joins_later_is_asked_for_the_keys_that_it_had_before`, and
`tests/simulator/test_forwarding.py::test_metro_that_the_table_does_not_name_finds_its_own_keys`

**Cost:** Until a new metro has settled, each keyed request costs one call to it, and gets 503 while it is down.

**Failed attempts:** Asking every configured metro was rejected: pushing the file of a new metro would refuse all keyed requests until that metro
runs.

**What remains:** Until a `forwarding set` adds a later metro to the table, its earlier keys are not found while it is unready or unreachable. It then looks like a metro that has never run.
`tests/known_issues/test_metros.py::test_key_of_a_metro_outside_the_table_does_not_run_again` shows it.
