# K443: A turn left the only metro with its model while another metro was down

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** 10 of 10 turns got 503.

**Cause:** The fix of [K401](K401.md) took a metro without a status to have the model.

**Fix:** A turn leaves only if a ready router can take it.

**Test:** `tests/simulator/test_turn_routing.py::test_turn_stays_in_a_metro_of_weight_0_while_the_others_are_down`

**Cost:** None.

**Failed attempts:** None.
