# K465: An owner's engine that the watchdog had killed reloaded outside the lease

**Status:** fixed

**Found by:** an attempt to fix [K404](K404.md)

**Symptom:** A mock engine ignored a cancel, and was killed when power returned. Its service manager restarted it, and the load ran for 9.7 s after a second cut. Release 0.7.0 has this bug.

**Cause:** Only a managed engine's start counted as work.

**Fix:** The record has the time of the watchdog's last kill. Until the engine is next ready, its new process counts as one slot. In the same run it now stops after 2.6 s.

The service manager chooses the time of the restart. One during a cut runs until `pid_path` names the process, and for up to 0.03 s more ([K31](K31.md)).

**Test:** `test_load_of_an_owners_engine_is_under_the_lease_after_a_kill` in `tests/node/test_watchdog.py`

**Cost:** Under a partial budget, that load can take a slot's power from another GPU.

**Failed attempts:** None.
