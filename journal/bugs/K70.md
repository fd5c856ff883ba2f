# K70: The models and the random faults omit some faults

**Issue:** The simulator and the Raft model omit some faults

**Status:** open

**Rank:** check

**Found by:** the project's records

**Symptom:** Their passing runs say nothing about what they omit.

**Cause:** The Raft model and `scripts/journal-faults` have [known gaps](../replica-supervisor.md#known-gaps), and the simulator [leaves out](../../docs/testbed.md#what-is-modelled) etcd, TLS, HTTP and CPU time.

**Fix:** None.

**Test:** None.

**Failed attempts:** None.
