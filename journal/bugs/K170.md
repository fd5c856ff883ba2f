# K170: The peer secret outlived a retired journal authority

**Status:** fixed.

**Found by:** an independent model-run test.

**Symptom:** A copy of `peer-tls/` from before the rotation still opened etcd's Raft port.

**Cause:** Only a revoked serial number advanced the peer epoch.

**Fix:** A replica records the authorities that it has trusted. When it starts without one of them, it advances the epoch. Each replica does, so the last secret is from after the last restart.

**Test:** `tests/journal/replicas/test_witnesses.py`.

**Cost:** At `retire`, each replica's restart also restarts every etcd. An authority that was retired under 0.7.0 is not noticed.

**Failed attempts:** None.
