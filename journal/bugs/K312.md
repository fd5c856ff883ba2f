# K312: A cancel during an adoption could drop the bill of a stream on a surviving router

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** If the cancel reached the adopter before the stream did, the stream's tokens were free.

**Cause:** `build_final_result` limited the bill to the tokens that the adopter itself had relayed.

**Fix:** After an adoption, only the request's `max_tokens` limits the `OpenBill`. The receipts decide, and their counts are a router's own.

**Test:** `tests/simulator/test_late_receipts.py::test_cancel_during_an_adoption_leaves_the_bill_of_a_surviving_stream`

**Cost:** The record of an adopted request that is cancelled comes 30 s later, and its `gpu_ms` covers only what the adopter has seen.

**Failed attempts:** None.
