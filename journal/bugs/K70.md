# K70: The models and the random faults omit some faults

**Severity:** checks

**Issue:** Nothing has run on vLLM, a GPU or etcd 3.6, or through real SSH, systemd and `install-server`. This release has [not run on a current etcd 3.5](../../journal/bugs/K66.md), and the simulator and the Raft model [omit some faults](../../journal/bugs/K70.md). No test shows these gaps

**Workaround:** Try your setup on spare machines first

**Status:** open

**Found by:** the project's records

**Symptom:** Their passing runs say nothing about what they omit.

**Cause:** The Raft model and `scripts/journal-faults` have [known gaps](../replica-supervisor.md#known-gaps), and the simulator [leaves out](../../docs/testbed.md#what-is-modelled) etcd, TLS, HTTP and CPU time.

**Fix:** None.

**Test:** None.

**Failed attempts:** None.
