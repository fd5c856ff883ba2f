# K1206: a recovery reported an undelivered `store: false` answer as deleted

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** The first fetch after `force-recovery` gave `request_deleted`, although nobody had deleted the answer.

**Cause:** A recovery drops such text, because its delivery may be among the lost writes. That uncovered the request's tombstone.

**Fix:** `request_lost` takes the text's place until its expiry, unless the request has a delete's marker.

**Test:** `tests/archive/test_restored_texts.py`

**Cost:** The text is still dropped if the recovery has lost nothing. See [K1604](K1604.md). The migration of a restored backup of 0.8.0 or earlier still gives `request_deleted`.
