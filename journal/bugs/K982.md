# K982: A conversation remembers an addition's idempotency key only through its items

**Severity:** minor

**Issue:** `items.create` with a used `Idempotency-Key` appends again, instead of giving 422 for another body, or nothing after a delete of its items

**Workaround:** Use each key for one call and its retries

**Status:** open

**Found by:** an independent model-run test

**Cause:** The key and the body only determine the items' IDs.

**Failed attempts:** None.
