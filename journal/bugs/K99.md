# K99: Responses that 0.6.0 stored gave 500 after the upgrade

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A stored response with a long `user`, or with many `metadata` keys or tools, could no longer be fetched.

**Cause:** The stored settings inherited their types, and so their limits, from the request's.

**Fix:** `Context` declares each limited field again without its limit. The journal's other validating types are registry entries, whose limits have
not become stricter.

**Test:** `tests/api/test_responses.py::test_stored_settings_are_read_without_the_request_limits`

**Cost:** None measured.

**Failed attempts:** None.
