# K5: An undecodable value failed its requests although other replicas were intact

**Status:** partly fixed.

**Found by:** the project's records.

**Symptom:** Its requests end with `internal_error`, and their usage goes to `corrupt/`.

**Cause:** A router believes the one member that it reads from.

**Fix:** The comparisons of [K90](K90.md) keep a damaged database from serving after a restart, and replace one that is damaged later. A router that reads the value before that still fails its requests,
and so does one whose only copy is damaged, as with SQLite.

**Test:** `tests/journal/replicas/test_damaged_disks.py`. The remainder is an expected failure in `tests/known_issues/test_replicas.py`.

**Cost:** See K90.

**Failed attempts:** Reading again from a second member was not tried. It would not help with a damaged key, which reads as an absent one.
