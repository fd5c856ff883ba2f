# K1975: Overlapping planned stops left no majority

**Status:** fixed

**Found by:** `scripts/soak`, with three replicas that got SIGTERM 8 s apart while the first needed 35 s to return

**Symptom:** The second and the third replica stopped within 2 s of each other, and the journal was unavailable for 13 s.

**Cause:** A planned stop waits 10 s for a replica that does not answer. That time counted from the start of the whole wait, so a replica that had already waited for 10 s stopped as soon as another one restarted.

**Fix:** The 10 s count from the last time at which a majority of the others answered. The limit of 60 s on the whole wait is unchanged.

**Test:** `tests/journal/test_slow_checks.py::test_planned_stop_waits_for_a_replica_that_restarts_late_in_its_wait`

**Failed attempts:** None.
