# K1820: A system message that returned after another was dropped

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of the fix of [K1742](K1742.md), which caused it

**Symptom:** A client resent its items with the system messages A, B and A. B stayed the last instruction.

**Cause:** The match of resent items skipped the stored B, and took the new A for the first.

**Fix:** Leading system messages are dropped only if no other has been stored since.

**Test:** `tests/api/test_resent_items.py::test_system_message_that_returns_after_another_is_new`
