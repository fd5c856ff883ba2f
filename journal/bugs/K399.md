# K399: A new entry's seed blocked the keys of an established fleet

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K349](K349.md) caused it.

**Symptom:** Two entries were added to a fleet file, and one was bootstrapped. 20 of 20 keyed requests in the healthy metro got 503 until the other was bootstrapped too.

**Cause:** The new router applied its seed at its first read of the empty journal, before it had pulled the fleet's table. The seed named the other entry, and spread.

**Fix:** A file's weights are imported into the [registry log](../registry-log.md) only if it has no table, and a router reads the log before it imports.

**Test:** `tests/simulator/test_registry_staleness.py::test_weights_in_the_file_of_a_new_isolated_metro_do_not_replace_the_fleets`

**Failed attempts:** None.
