# K1234: A late write restored a deleted conversation

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 70 s after its delete, the conversation listed its item again.

**Cause:** The delete removed the object, so the late creation found its path free.

**Fix:** A tombstone of about 40 bytes stays until the tenant is deleted. It counts towards neither the quota nor `has conversations`.

**Test:** `CreateConversation` in `tests/sweep/test_operations.py`
