# K2160: An admitted answer counted twice, and stopped another stream

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** The client of a background stream left in its last second. Another stream was stopped with 25.6 of 30 cents billed.

**Cause:** The known costs had the request by its reservation's ID, from its last report, and by its own ID, from its admission.

**Fix:** An owner's admission names the reservation, whose reports then no longer count.

**Test:** `tests/router/test_known_costs.py::test_admitted_answer_replaces_its_reports`
