# K1994: Several routers stopped every request at a spend limit

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** Three non-streaming calls of 12 cents ran on three routers, under a limit of 20. Two or all three got 409, and 12 cents or nothing was billed.

**Cause:** A stopped call without a stream is free. Each router subtracted that from the whole overdraft, without knowing of the others' stops.

**Fix:** Only streams are stopped, whose output is billed either way. Other answers run to their end, and the coordinator admits or fails them one at a time ([K1269](K1269.md)).

**Test:** `tests/simulator/test_spend_conservation.py::test_routers_stop_no_request_that_would_then_be_free`
