# K495: `attempt_abandoned` named a false cause

**Status:** fixed

**Found by:** an independent model-run test, by reading

**Symptom:** The message said that the computer went offline, also after an invalid answer or an engine error.

**Cause:** One text served every cause.

**Fix:** It says that the computer could not finish the answer.

**Test:** `tests/api/test_http_clients.py::test_abandonment_names_no_cause_that_the_router_does_not_know`

**Cost:** None.

**Failed attempts:** None.
