# K1241: A stored item could fail every later turn

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** An addition with a `call_id` of 257 characters got 200, and the next turn 400.

**Cause:** Only a turn applied the limits of an engine's message.

**Fix:** An addition applies them too.

**Test:** `tests/api/test_conversation_store.py::test_invalid_item_is_named_and_nothing_is_added`
