# K225: A fetch that gets 429 counts as the delivery

**Status:** open

**Found by:** an independent model-run test

**Symptom:** While a tenant's uploads held its share of a router's memory, the first fetch of a background response of 100 KB with `store: false` got
429. It was billed, and 80 s later the unread text gave 410 instead of 200.

**Cause:** `router/cluster/resolver.py` records the delivery before `hold_state` in `router/api/endpoints.py` refuses the call.

**Test:** `tests/known_issues/test_client_finds.py::test_refused_fetch_does_not_erase_unstored_text`
