# K291: The simulator's audit excused missing bills

**Status:** fixed

**Found by:** a model-run review of the changed tests

**Symptom:** Any later exit of the client's router excused one, the final fetches were never checked, and a partial bill counted as whole once its hold ended.

**Cause:** [K130](K130.md) moved the bill after the reply.

**Fix:** Only a receipt that was pending at the exit is excused. Runs last 0.5 s beyond their final fetches. A hold that ends with an unchanged record is no bill for the whole.

**Test:** `tests/simulator/test_planted_bugs.py::test_later_exit_of_a_router_does_not_excuse_a_dropped_receipt`

**Cost:** None.

**Failed attempts:** None.
