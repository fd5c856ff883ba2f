# K1384: a revocation missed renewed certificates after a restore

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A revoked machine kept serving.

**Cause:** The backup of the authority had only the earlier serial numbers.

**Fix:** A renewal's serial number is a hash of the previous one. Without the machine's present files, a revocation also lists as many successors as time allows, and two more.

**Test:** `tests/operations/test_fleet_file.py`

**Cost:** Renewals by 0.9.0 have random numbers, so back up the authority after the upgrade.

**Failed attempts:** Revoking a name would not reach etcd, which reads only serial numbers.
