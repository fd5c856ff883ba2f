# K1213: a stopped standby hung streams

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A stream got no byte and no close for 90 s after its router's SIGINT.

**Cause:** A router handed streams to a standby that had never acknowledged anything.

**Fix:** The standby writes a heartbeat into the shared table, and a router without a recent one ends its streams with an error. systemd's watchdog kills a hung standby after 10 s.

**Test:** `tests/router/test_standby_client.py`

**Failed attempts:** A heartbeat on the socket would make a router of 0.9.0 close it, which the standby takes for that router's death.
