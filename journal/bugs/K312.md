# K312: A cancel during an adoption can drop the bill of a stream on a surviving router

**Status:** open

**Found by:** an independent model-run test

**Symptom:** A cancel during an adoption can drop the bill of a stream on a surviving router.

**Cause:** `settle_request` limits the bill to the tokens that the adopter itself has relayed.

**Fix:** None has been attempted.
