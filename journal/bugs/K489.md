# K489: A restart stopped the damaged replicas, and the recovery then lost writes

**Status:** fixed

**Found by:** an independent model-run test. An earlier fix of [K282](K282.md) caused the stop.

**Symptom:** One entry was damaged on the serving replicas, and a lagging one restarted. They stopped, `force-recovery` accepted only the lagging one, and 32 to 93 confirmed writes were lost.

**Cause:** A start demanded a scan even if it needed only log entries, which carry no damage. The recovery ignored a damaged replica's index whenever another had one, however old.

**Fix:** A running replica scans for another only after that one has refused a snapshot. The recovery compares damaged replicas too, and names both choices.

**Test:** `tests/journal/replicas/test_damaged_leader.py`

**Cost:** If a snapshot is needed and every current replica is damaged, an operator must still choose between the damaged entries and the later writes.

**Failed attempts:** None.
