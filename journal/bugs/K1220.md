# K1220: The resuming client repeated additions and batches without a key

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** One lost reply stored a message twice, or ran a batch twice.

**Cause:** The client recognized only the paths of chat and Responses, so the SDK retried the others without a key.

**Fix:** `client/resource_calls.py` gives `items.create` and `batches.create` a key.

**Test:** `tests/api/test_http_clients.py::test_creation_is_repeated_with_its_key_after_a_lost_reply`
