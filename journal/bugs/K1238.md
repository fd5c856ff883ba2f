# K1238: A keyed addition with another order of keys got 422

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A repeat that was equal as JSON got `idempotency_key_reused`.

**Cause:** The digest covered the items in the client's order.

**Fix:** The document also keeps the hash of the body as JSON.

**Test:** `tests/api/test_conversation_store.py::test_keyed_repeat_of_an_addition_may_order_its_keys_differently`
