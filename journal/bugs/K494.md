# K494: The Python client failed a model list and a delete after one fault

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** `models.list` raised while the first URL was dead. A delete whose reply was lost raised 410. The same test saw a long call get 401 after `key rotate`, which is correct, because its repeat presents a revoked key.

**Cause:** The client did not treat `/models` as safe to repeat, and passed on the repeated delete's error.

**Fix:** It retries `/models` like a fetch. `request_deleted` after a failed try of a delete is a success.

**Test:** `tests/api/test_http_clients.py::test_model_list_and_delete_succeed_after_a_lost_reply`

**Cost:** With every router down, `models.list` now fails only after `recovery_timeout_s`.

**Failed attempts:** None.
