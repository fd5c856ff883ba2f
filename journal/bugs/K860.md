# K860: A GPU that serves only cached turns underestimates whole prompts

**Status:** fixed

**Found by:** a simulator test with two quick conversations on otherwise idle GPUs.

**Symptom:** A prompt of 12,000 tokens was offered in 0.5 to 1.1 s and took 1.2 to 2.2 s. Routers then prefer that GPU, and the prompt blocks its conversations.

**Cause:** The prior of `PrefillModel` is pessimistic about deep positions. Turns measure only those, and the filter corrects the error through the common factor, which also lowers the cost of the first positions.
It was seen on engines whose prefill slows less with depth than that prior. In a test of the model alone, an uncached prompt of 6,400 to 22,000 tokens at every fourth request did not prevent it.

**Fix:** Only a prefill that computes some of the first 2,048 positions can lower their cost. A later turn can still raise it, and lower it to that value or to its own time for each token. In the model alone, with every fourth prompt uncached, four speeds and three curves, a whole prompt's estimate is 0.77 to 1.08 of the truth, and a turn's 1.01 to 1.17. They were 0.74 to 1.31, and 1.01 to 3.34. With one uncached prompt before 80 turns, the whole prompt's is 0.58 to 1.29, against 0.14 to 0.94.

**Test:** `test_turns_of_a_long_conversation_keep_the_estimate_of_a_whole_prompt` and `test_conversations_teach_the_durations_of_turns_and_whole_prompts` in `tests/node/test_learning.py`

**Failed attempts:** Other priors, in the model alone: three times the deviation of the deep positions, half of their cost, a quarter of the overhead's deviation, and their combinations. The smaller overhead helped most: on an engine of the configured speed, the estimate of 12,000 tokens rose from 49% to 92% of the truth. On an engine of half that speed, every variant stayed at 49 to 60%. Turns of one size cannot separate the overhead from the rate.

**Cost:** None, after the fix of [K2372](K2372.md).
