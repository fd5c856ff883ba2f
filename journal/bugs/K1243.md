# K1243: Deleting listed items broke their pagination

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** The SDK's loop got 400 at the second page.

**Cause:** `after` had to name an existing item.

**Fix:** The document keeps the positions of its last 256 removed items.

**Test:** `tests/api/test_conversation_store.py::test_pages_continue_after_deleted_items`
