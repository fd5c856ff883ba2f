# K5: An undecodable value failed its requests although other replicas were intact

**Status:** fixed for values with a checksum. Values under 512 bytes that 0.7.0 wrote have none, which is part of [K90](K90.md).

**Found by:** the project's records.

**Symptom:** Its requests end with `internal_error`, and their usage goes to `corrupt/`.

**Cause:** A router believes the one member that it reads from.

**Fix:** A router verifies the checksum of [K90](K90.md), and reads a damaged entry from the next member. A request fails only if no copy is intact, as with SQLite.

**Test:** `test_entry_that_is_damaged_on_a_serving_replica_is_read_elsewhere` in `tests/journal/replicas/test_damaged_entries.py`.

**Cost:** See K90. With a single etcd replica, reads of a damaged entry give 503 until its supervisor's next check.

**Failed attempts:** None.
