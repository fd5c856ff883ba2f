# K1522: Journal time ran slow

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With fsyncs of 30 ms it advanced 303 s in 362 s, so retentions were 20% too long.

**Cause:** Each step counted from the end of the previous write, a step above one second was cut, and a concurrent read could restart the count.

**Fix:** A step counts from the time of the previous reading, and the first router writes three times a second instead of twice.

**Test:** `tests/simulator/test_journal_time.py::test_journal_time_keeps_pace_although_commits_are_slow`
