# K399: A new entry's seed blocked the keys of an established fleet

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K349](K349.md) caused it.

**Symptom:** Two entries were added to a fleet file, and one was bootstrapped. 20 of 20 keyed requests in the healthy metro got 503 until the other was bootstrapped too.

**Cause:** The new router applied its seed at its first read of the empty journal, before it had pulled the fleet's table. The seed named the other entry, and spread.

**Fix:** A metro becomes a voter only after its journal has registered in the object store, which precedes its first key. So a metro that is down can be told from one that has never run.

**Test:** `tests/simulator/test_keys.py::test_metro_that_has_never_had_a_journal_blocks_no_key`

**Failed attempts:** None.
