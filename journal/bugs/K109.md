# K109: An idempotency key expired before its outcome

**Status:** fixed.

**Found by:** an independent model-run test.

**Symptom:** Near the end of the retention, a repeat ran and was billed again while the first request could still be fetched.

**Cause:** A claim in a bucket had its own expiry time. The outcome's batch can expire later: beside stored responses, behind an earlier
batch, or after `retention_s` was raised.

**Fix:** A claim names its batch, and lasts while that batch exists. A router of 0.7.0 that rewrites a bucket drops the number, and those
claims expire by time as before.

**Test:** Buckets and batches are gone, and a claim now lasts while its outcome does: `tests/simulator/test_keys.py::test_key_is_free_once_its_request_has_expired_but_not_after_a_delete`

**Cost:** A few bytes for each claim, and a search for the oldest batch whenever a bucket has overdue claims.

**Failed attempts:** None.
