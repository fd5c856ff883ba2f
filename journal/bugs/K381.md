# K381: The recovery of a full database stored no marker and repaired no entry

**Status:** fixed

**Found by:** a model-run review of [K334](K334.md)

**Symptom:** Under etcd's space alarm, `force-recovery` warned that "its checksums could not be verified", and installed a damaged entry as it was. The restore's marker is written after that repair, by a put that the alarm refuses too, which left K334 open. `restore` uses the same code.

**Cause:** A database contains its cluster's alarms, and keeps its size in a restore. So the isolated etcd that prepares it refused every put.

**Fix:** That etcd runs with three times the quota, and its alarms are disarmed first. If the file is still too large, the serving member raises a new alarm, which a router clears as usual.

**Test:** `tests/journal/replicas/test_space_alarm.py::test_forced_recovery_repairs_and_marks_a_full_database`.

**Cost:** None.

**Failed attempts:** None.
