# K971: Two replicas that got SIGTERM together could both stop

**Status:** fixed

**Found by:** one failure of `tests/journal/replicas/test_planned_stop.py::test_two_stops_at_once_keep_a_majority` on busy cores. The cause is from reading the code.

**Symptom:** The journal lost its majority until one of them had restarted. No data was lost.

**Cause:** `a` answered `b` just before its own signal, and then reported its stop to `b`. `b` stored the earlier answer last, so it took `a` for a lasting voter, while `a` went first by its name.

**Fix:** A replica counts as stopping if any report of the round says so.

**Test:** `tests/journal/test_slow_checks.py::test_planned_stop_heeds_a_stop_that_overtakes_an_answer`
