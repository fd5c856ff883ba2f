# K247: A cancel before the first token paid nothing for the prompt

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A request of 20,000 prompt tokens that was cancelled 4 s into its prefill had a usage record with no tokens.

**Cause:** `build_final_result` billed a cancel only if the attempt had a token.

**Fix:** It bills the prompt of any attempt that had been granted.

**Test:** `tests/simulator/test_bills.py::test_request_that_is_cancelled_in_its_prefill_pays_for_the_prompt`

**Cost:** A request that is cancelled while its prefill waits at the node pays for the prompt too.

**Failed attempts:** None.
