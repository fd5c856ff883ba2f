# K68: No deployment has run on real servers

**Issue:** Nothing has run on a GPU or etcd 3.6, or through real SSH, systemd and `install-server`

**Workaround:** Try your setup on spare machines

**Status:** open

**Rank:** check

**Found by:** the project's records

**Symptom:** SSH, systemd, `deploy/install-server` and the steps for adopting a fleet file are untested.

**Cause:** `tests/operations/test_fleet_file.py` replaces SSH with a shell that installs into a local directory.

**Fix:** None.

**Test:** None.

**Failed attempts:** None.
