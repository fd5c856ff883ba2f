# K68: No deployment has run on real servers

**Severity:** checks

**Issue:** Nothing has run on vLLM, a GPU or etcd 3.6, or through real SSH, systemd and `install-server`. This release has [not run on a current etcd 3.5](../../journal/bugs/K66.md), and the simulator and the Raft model [omit some faults](../../journal/bugs/K70.md). No test shows these gaps

**Workaround:** Try your setup on spare machines first

**Status:** open

**Found by:** the project's records

**Symptom:** SSH, systemd, `deploy/install-server` and the steps for adopting a fleet file are untested.

**Cause:** `tests/operations/test_fleet_file.py` replaces SSH with a shell that installs into a local directory.

**Fix:** None.

**Test:** None.

**Failed attempts:** None.
