# K2193: a long prompt of a burst took a late offer beside idle fast GPUs

**Status:** partly fixed

**Rank:** 3

**Issue:** In a burst, about 1 in 250 long prompts starts late although a fast GPU is idle

**Found by:** a simulator test, after an unrelated change had shifted its random draws

**Cause:** Two long prompts asked the same fast GPU, and the second got an offer behind the first. The search drew one more sample, found no better GPU in it, and granted that offer.

**Fix:** While its offer will probably miss the target, a search draws its remaining samples too. Of 150 simulated bursts with five long prompts, 3 have a late one, against 6. Those three were not traced.

**Test:** `tests/simulator/test_placement.py::test_long_prompts_of_a_burst_each_get_a_fast_gpu`. It fails for about 2% of the draws, so the remainder has no expected failure.

**Cost:** None measured: three simulations of `realistic.toml` at 1.8 times the peak, on 100 homes, gave identical results with and without it.

**Failed attempts:** None.
