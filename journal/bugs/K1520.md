# K1520: Replies through the generated HAProxy were free

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** Without any fault, 126 of 1,671 replies were not billed, and their `store: false` text stayed.

**Cause:** HAProxy closes a connection to a router with a reset, often before its kernel has acknowledged the reply.

**Fix:** The generated configuration sets a `Via` header, with which a reset counts as an acknowledgement. Regenerate the configuration after the upgrade.

**Test:** `tests/api/test_acknowledgements.py::test_reply_that_is_read_and_reset_before_its_acknowledgement_is_a_delivery`
