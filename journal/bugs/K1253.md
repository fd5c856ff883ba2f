# K1253: A refused request's instructions were archived

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A background response that got 503 kept its `instructions` in the object store for 30 days, under an ID that no client had.

**Cause:** Only the outcome of a held request dropped `api_context`.

**Fix:** Every `request_not_acknowledged` outcome drops it.

**Test:** `tests/router/test_billed_estimates.py::test_refused_request_keeps_no_instructions`
