# K66: No test has run on etcd 3.6

**Severity:** checks

**Issue:** Nothing has run on vLLM, a GPU or etcd 3.6, or through real SSH, systemd and `install-server`. This release has [not run on a current etcd 3.5](../../journal/bugs/K66.md), and the simulator and the Raft model [omit some faults](../../journal/bugs/K70.md). No test shows these gaps

**Workaround:** Try your setup on spare machines first

**Status:** open

**Found by:** the project's records

**Symptom:** Replicas accept that version. [The manual](../../docs/journal.md) says which versions were tested.

**Cause:** The tests install Debian's etcd 3.4.

**Fix:** None.

**Test:** None.

**Failed attempts:** The only other build that we could install is 3.5.1. [K536](K536.md) has its results.
