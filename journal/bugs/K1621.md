# K1621: A delete does not erase the copies that release 0.8.0 made of a turn

**Status:** open

**Rank:** 2

**Issue:** A turn that release 0.8.0 stored stays in its chain's later turns after its delete, until those expire

**Workaround:** Delete the later responses too

**Found by:** the project's records

**Cause:** That release copied earlier turns into every ninth outcome, without their IDs ([K34](K34.md)). The migration keeps those items, because the chain needs them.

**Test:** `tests/api/test_histories.py::test_delete_of_a_migrated_turn_ends_the_chain_that_has_a_snapshot_of_it`

**Failed attempts:** The prototype of [K34](K34.md) checked each copied turn at every read. It erased nothing, took 79 reads instead of 7, and the text returned once the deleted response had expired.
Removing the copies in the migration ends the chains whose early turns have expired, which is what the copies were made for. It also misses every fleet that release 0.9.0 has migrated. All copies expire within the retention after that migration.
