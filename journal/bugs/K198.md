# K198: One failed write kept the watchdog from ever starting

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The home never served after a full disk.

**Cause:** The error ended the supervising task.

**Fix:** The write is repeated each second.

**Test:** `tests/node/test_command.py`

**Cost:** None.

**Failed attempts:** None.
