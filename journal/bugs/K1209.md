# K1209: unpolled routers hid the only metro with a model

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** On an idle fleet, a third to two thirds of the calls for a model of one metro got 429.

**Cause:** A router without a status was assumed to have every model, and two such refusals ended the search.

**Fix:** An unpolled router has the models that its metro last reported, and its status is fetched again before its first submission. A metro that turns out to lack the model does not count towards the search's limits.

**Test:** `tests/simulator/test_shared_health.py`
