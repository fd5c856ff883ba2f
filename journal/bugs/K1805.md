# K1805: a revocation from an outage missed the log after its token's replacement

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** `status` exited 0, and a new journal served the key.

**Cause:** A new signer list could reach the log before the relay of [K1601](K1601.md), which the log then refused.

**Fix:** A router relays its metro's pending revocations before it publishes any list. If the log refuses one anyway, `status` fails and names the command to repeat.

**Test:** `tests/registry/test_repair.py::test_pending_revocation_precedes_new_lists_and_its_refusal_is_reported`
