# K13: A key that is reused with another first message can run again

**Status:** fixed

**Found by:** the project's records

**Symptom:** With forwarding, the second request runs and is billed in another metro, instead of getting 422.

**Cause:** The first message decides the metro that stores the key, and no other metro is asked.

**Fix:** The tenant and the key alone select the metros that store the claim. See [the design](../idempotency-votes.md).

**Test:** `tests/simulator/test_keys.py::test_key_that_is_reused_with_another_first_message_is_refused`, and with a stock SDK in `tests/metros/test_one_url.py`

**Failed attempts:** The prototype in [K12](K12.md) gave 422 for a later request, and was rejected for the reasons there. Hashing by the key would scatter a conversation's turns and strand stored keys. Asking every
metro would make each keyed request depend on all of them, and still needs an order for two concurrent requests.
