# K203: The documented removal of a metro lost live conversations

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A metro of weight 0 was shown as settled while a conversation kept running in it, so its removal lost responses and usage.

**Cause:** `settled` considered only idempotency keys of earlier routings.

**Fix:** `forwarding show` calls a metro of weight 0 settled only if it answers, has no fixed tenant, and stores no request or outcome. Otherwise it
says which.

**Test:** `tests/metros/test_one_url.py::test_metro_is_not_settled_while_it_stores_requests_or_has_fixed_tenants`

**Cost:** A conversation that never pauses for `retention_s` keeps its metro from being removed.

**Failed attempts:** Moving such a conversation was rejected: the metro of a reference decides who owns its idempotency key, and routers of two
releases must agree on that.
