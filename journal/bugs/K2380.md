# K2380: A short pause made a spend limit forget its mean output

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** After a pause of 8 s, 30 streams of 800 tokens each reserved 256. All were admitted and then stopped, and 278 cents were billed under a limit of 200.

**Cause:** The early release of [K2144](K2144.md) deleted the mean with the lease.

**Fix:** A lease whose mean raises its reservations is not released early.

**Test:** `tests/simulator/test_spend_conservation.py::test_pause_does_not_reset_the_mean_output`
