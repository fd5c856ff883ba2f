# K66: No test has run on etcd 3.6

**Status:** open

**Found by:** the project's records

**Symptom:** Replicas accept that version. [The manual](../../docs/journal.md) says which versions were tested.

**Cause:** The tests install Debian's etcd 3.4.

**Fix:** None.

**Test:** None.

**Failed attempts:** The only other build that we could install is 3.5.1. [K536](K536.md) has its results.
