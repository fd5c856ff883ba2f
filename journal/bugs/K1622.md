# K1622: Abandoning a forwarded request could log a traceback

**Status:** fixed

**Rank:** 3

**Found by:** a mixed load under random faults

**Symptom:** An entry logged "background task failed" with a 404. No call was affected.

**Cause:** The task that reports the abandonment caught no refusal.

**Fix:** It ignores one.

**Test:** `tests/router/test_remote_handle.py`
