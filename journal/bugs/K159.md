# K159: The client ignored `max_retries` after a broken connection

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After one broken connection, a 429 was retried twice whatever `max_retries` said.

**Cause:** The client retried by itself, because the SDK's retry would have had a new key.

**Fix:** See [K150](K150.md). The key now survives the SDK's retries, so every 429 is left to the SDK.

**Test:** `tests/api/test_http_clients.py::test_max_retries_applies_to_busy_replies_after_a_broken_connection`

**Cost:** None measured.

**Failed attempts:** None.
