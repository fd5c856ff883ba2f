# K195: An idle engine stayed suspended under a constant partial budget

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After a pause of the watchdog, the GPU never served again.

**Cause:** An engine that the stop timer had suspended without calls counted with all its slots.

**Fix:** It counts with one slot, unless the record does not know the process.

**Test:** `tests/node/test_command.py`

**Cost:** None.

**Failed attempts:** None.
