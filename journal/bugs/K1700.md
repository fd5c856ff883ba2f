# K1700: a new router hands no stream to a running standby of 0.9.0

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** SIGINT ended 8 of 8 streams with `router_draining`.

**Cause:** Such a standby writes no heartbeat, and so looks like a stopped one ([K1213](K1213.md)).

**Fix:** An upgrade restarts the standby first. `push --restart` did so already, and docs/upgrading.md now has the step.

**Test:** None, because the router's behaviour is unchanged.
