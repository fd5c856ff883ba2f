# K13: A key that is reused with another first message can run again

**Severity:** wrong

**Issue:** With forwarding, an `Idempotency-Key` that is reused with another first message may run instead of getting 422

**Workaround:** Use a new key for each request

**Status:** open

**Found by:** the project's records

**Symptom:** With forwarding, the second request runs and is billed in another metro, instead of getting 422.

**Cause:** The first message decides the metro that stores the key, and no other metro is asked.

**Test:** `tests/known_issues/test_metros.py::test_key_that_is_reused_with_another_first_message_is_refused`

**Failed attempts:** The prototype in [K12](K12.md) gave 422 for a later request, and was rejected for the reasons there. Hashing by the key would scatter a conversation's turns and strand stored keys. Asking every
metro would make each keyed request depend on all of them, and still needs an order for two concurrent requests.
