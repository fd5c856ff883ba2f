# K740: Replicas of 0.8.0 destroyed the outcomes of a migrated journal

**Status:** fixed

**Found by:** a test of an upgrade in the order of `push --restart`, before the release

**Symptom:** An upgraded router migrated the journal while the replicas still ran 0.8.0. Each compressed outcome was then overwritten on every replica, and the replicas stopped as damaged.

**Cause:** A supervisor of 0.8.0 scans for values without its checksum, and makes those that have no intact copy undecodable. Format 3 has another checksum.

**Fix:** A supervisor reports the format that it can verify. The migration starts only once every replica's supervisor reports format 3.

**Test:** `tests/migrations/test_fleet_upgrade.py::test_migration_waits_until_every_replica_is_upgraded`
