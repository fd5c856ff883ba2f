# K2262: A stream could be silent for over 10 s

**Status:** fixed

**Rank:** 3

**Found by:** a mixed load under random faults

**Symptom:** A turn that waited for the object store was silent for 10.6 s.

**Cause:** A keep-alive follows a whole idle interval of 5 s. After a write just past a tick, that takes 10 s, plus both timers' delays.

**Fix:** The interval is 4 s.

**Test:** The bound in `tests/api/test_connections.py`
