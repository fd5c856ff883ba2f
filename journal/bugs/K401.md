# K401: A turn left the only metro that had its model

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K365](K365.md) caused it.

**Symptom:** After a metro's weight was set to 0, 10 of 10 unkeyed turns of its conversations got 429 through another metro, which lacked the model.

**Cause:** A settled metro of weight 0 counts as lacking every model, and the turn left without a check that another has it.

**Fix:** A turn stays if every metro with a weight is known to lack the model.

**Test:** `tests/simulator/test_turn_routing.py::test_turn_stays_in_a_metro_of_weight_0_if_no_other_has_its_model`

**Cost:** None.

**Failed attempts:** None.
