# K1237: A fast clock kept an expired turn in its chain

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A GET gave 410, and a reference still worked.

**Cause:** The copy trusted an expiry that came from the owner's wall clock.

**Fix:** The journal removes a copy 10 s before the first of its turns expires, in journal time.

**Test:** `tests/simulator/test_chain_copies.py::test_turn_of_a_router_with_a_fast_clock_leaves_the_copy_at_its_expiry`
