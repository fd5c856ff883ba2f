# K623: A second restore returned a deleted response

**Status:** fixed

**Found by:** an independent test, before the release

**Symptom:** After the loss of a disk, an older backup was restored, and then the newest. A response that was deleted between the two backups returned.

**Cause:** The second restore kept the existing object store because its `identity` was equal. That store came from the older backup, and lacked the erasure marker.

**Fix:** A restore refuses an existing store unless it has the backup's erasure markers, registry entries and log entries, all equal. A log entry may be absent if its log has a later one.

**Test:** `tests/journal/test_object_backups.py`

**What remains:** A store whose log has expired past the backup's end is compared only by its markers and its registry. No delete or revocation is lost by that.

**Failed attempts:** None.
