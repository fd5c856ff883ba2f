# K1286: A new price applied to an accepted batch

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 185 of 200 lines were billed at a price that was set after their batch was created, which cost 9.3 times as much.

**Cause:** Each line took its rates from the catalogue when it ran.

**Fix:** A batch's queue entry stores the rates of all catalogued models. A batch that release 0.9.0 has created or runs still takes the current rates.

**Test:** `tests/simulator/test_batch_prices.py::test_batch_keeps_the_price_at_its_creation`
