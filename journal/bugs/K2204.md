# K2204: New prefills overtook a moved long prompt for as long as they arrived

**Status:** fixed

**Rank:** 2

**Found by:** a rerun of the test of [K2100](K2100.md)

**Symptom:** A moved prompt of 24,000 tokens got a slot after 2 s, but no engine call. Its router replaced the attempt as slow, and the next one started 35 s after the power cut.

**Cause:** Each failed search lengthens a move's deadline, to up to 16 times the default. A home lets shorter prefills overtake a long one until its deadline.

**Fix:** A moved prefill is due after twice its predicted wait and a second. In four simulated runs it started 9 to 11 s after the cut instead of 41 to 43 s.

**Test:** `tests/simulator/test_kv_cache_turns.py::test_new_prefills_do_not_overtake_a_moved_one_until_it_is_replaced`

**Cost:** That GPU declines more new work meanwhile. Two simulated seeds of `scenarios/quarter/reclaim.toml` were unchanged.
