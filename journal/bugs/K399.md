# K399: A new entry's seed blocked the keys of an established fleet

**Severity:** availability

**Issue:** New keyed requests get 503 while the fleet's first forwarding table, or that of a new metro which started cut off, names a metro that has not been bootstrapped

**Workaround:** Bootstrap a second metro before any router restart or `forwarding set`

**Status:** partly fixed

**Found by:** an independent model-run test. The fix of [K349](K349.md) caused it.

**Symptom:** Two entries were added to a fleet file, and one was bootstrapped. 20 of 20 keyed requests in the healthy metro got 503 until the other was bootstrapped too.

**Cause:** The new router applied its seed at its first read of the empty journal, before it had pulled the fleet's table. The seed named the other entry, and spread.

**Fix:** The seed waits until the router has asked the other metros for their registries. `forwarding show` lists an unsettled metro that only an earlier seed names, and `--lost` accepts it. Before, an abandoned one blocked keys for good.

**Open:** A new metro that reaches no other, but has a key or a home of its own, cannot tell that the fleet has a table. Its seed is then a first table, as in [K302](K302.md).

**Test:** `tests/simulator/test_metro_changes.py::test_seed_waits_for_the_table_of_the_other_metros` and `test_metro_that_only_an_earlier_seed_names_is_shown_and_can_be_lost`

**Expected failure:** `tests/known_issues/test_isolated_seed.py`

**Cost:** None.

**Failed attempts:** None.
