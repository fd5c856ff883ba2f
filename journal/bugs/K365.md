# K365: A turn of a drained metro's conversation still got 429 in every try

**Status:** fixed

**Found by:** an independent model-run test of [K342](K342.md)'s fix

**Symptom:** 20 of 20 turns got `fleet_busy` on an idle fleet, if the parent's metro had settled with weight 0 or had lost its last home.

**Cause:** That fix needed the status of a ready router. A settled metro is not polled, and a metro without homes is never ready.

**Fix:** Any router's status counts, and a settled metro of weight 0 counts as lacking every model.

**Test:** `tests/simulator/test_turn_routing.py`

**Cost:** A conversation that leaves such a metro loses its cache once.

**Failed attempts:** None.
