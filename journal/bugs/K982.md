# K982: A conversation remembered an addition's idempotency key only through its items

**Status:** fixed, before any release

**Found by:** an independent model-run test

**Symptom:** `items.create` with a used `Idempotency-Key` appended again, instead of giving 422 for another body, or nothing after a delete of its items.

**Cause:** The key and the body only determined the items' IDs.

**Fix:** The conversation keeps the hashes of its latest 1,024 keys, each with a digest of its items.

**Test:** `test_key_of_an_addition_outlasts_its_items_and_refuses_another_body`
