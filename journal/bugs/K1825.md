# K1825: A predicted cost blocked a tenant while a metro was down

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** Long answers cost 32 cents under a limit of 100. After the limit was lowered to 60, every call got the final `organization_spend_limit_exceeded`.

**Cause:** The registry kept the sixfold prediction of [K1269](K1269.md) until every metro answered, and the coordinator took it as billed once it exceeded the limit.

**Fix:** A ledger stores the cost that it has given the registry. It never takes that as billed, and may lower it without every metro's answer. A coordinator in another metro still cannot tell.

**Test:** `tests/simulator/test_spend_conservation.py::test_prediction_is_not_taken_as_billed_while_a_metro_is_down`
