# K1621: A delete does not erase the copies that release 0.8.0 made of a turn

**Status:** open

**Rank:** 2

**Issue:** A turn that release 0.8.0 stored stays in its chain's later turns after its delete, until those expire

**Workaround:** Delete the later responses too

**Found by:** the project's records

**Cause:** That release copied earlier turns into every ninth outcome, without their IDs ([K34](K34.md)). The migration keeps those items, because the chain needs them.

**Test:** `tests/api/test_histories.py::test_delete_of_a_migrated_turn_ends_the_chain_that_has_a_snapshot_of_it`

**Failed attempts:** None was built.
