# K2193: a long prompt of a burst took a late offer beside idle fast GPUs

**Status:** partly fixed

**Rank:** 3

**Issue:** In a burst, about 1 in 2,500 long prompts starts late although a fast GPU is idle

**Found by:** a simulator test, after an unrelated change had shifted its random draws

**Cause:** Two long prompts asked the same fast GPU, and the second got an offer behind the first. The search drew one more sample, found no better GPU in it, and granted that offer.

**Fix:** While its offer will probably miss the target, a search draws its remaining samples too. Of 150 simulated bursts with five long prompts, 3 then had a late one, against 6.
A long prompt also took a decline by an idle GPU for load, and ended its search while that GPU was only held. It now counts as contention. That cured both traced bursts of 150, one of which had ended in a 429. Of 500 further bursts, 1 has a late prompt, against 2.

**Test:** `tests/simulator/test_placement.py::test_long_prompts_of_a_burst_each_get_a_fast_gpu`. The expected failure is `tests/simulator/test_speed_goals.py::test_burst_with_one_long_prompt_for_each_fast_gpu_starts_in_time`.

**Cost:** None measured: simulations of `realistic.toml` at 1.8 times the peak gave the same clean shares with and without either change, on three and two seeds.

**Failed attempts:** A search with a late offer waited one more round, for the other searches' holds to end, and then sampled again. 6 of the 500 bursts then failed, two of them with a 429.
