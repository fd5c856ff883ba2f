# K66: No test has run on etcd 3.6

**Issue:** Nothing has run on a GPU or etcd 3.6, or through real SSH, systemd and `install-server`

**Workaround:** Try your setup on spare machines

**Details:** Of etcd 3.5, only Debian's 3.5.16 has run.

**Status:** open

**Rank:** check

**Found by:** the project's records

**Symptom:** Replicas accept that version. [The manual](../../docs/journal.md) says which versions were tested.

**Cause:** The tests install Debian's etcd 3.4.

**Fix:** None.

**Test:** None.

**Failed attempts:** The only other build that we could install is 3.5.1. [K536](K536.md) has its results.
