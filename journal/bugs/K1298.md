# K1298: A spend limit blocked a free model

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A tenant at its limit was refused a model whose price is 0.

**Cause:** Only a model without any price was exempt.

**Fix:** Rates of 0 are exempt too.

**Test:** `tests/simulator/test_fleet_limits.py::test_model_whose_price_is_zero_is_served_at_a_reached_limit`
