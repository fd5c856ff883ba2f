# K1001: A home was paid for tokens that it had kept off the bill

**Status:** fixed

**Found by:** an independent model-run review

**Symptom:** A home that claimed 0 tokens made a request free, and was paid for the router's count. So a homeowner could profit as a customer at any rates.

**Cause:** A bill is the lower of the claim and the router's count, and the pay was the router's count alone.

**Fix:** The pay is at most the request's total bill. An output is also paid only up to the model's `context_tokens`, where padding could reach 4 MiB.

**Cost:** A cancelled request's prompt is paid by the bill's estimate, which errs low. [K941](K941.md) has what remains.

**Test:** `tests/simulator/test_false_claims.py::test_home_is_not_paid_for_tokens_that_it_has_kept_off_the_bill`, and `tests/router/test_recounts.py::test_padded_output_is_paid_only_up_to_the_context`
