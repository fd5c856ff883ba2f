# K311: A closed stream is not billed if its receipt is over 30 s late

**Status:** open

**Found by:** an independent model-run test

**Symptom:** A closed stream is not billed if its receipt is over 30 s late.

**Cause:** `apply_receipt` ignores a late partial receipt, and `settle_request` defers no usage for `CLIENT_GONE` without a receipt.

**Fix:** None has been attempted.
