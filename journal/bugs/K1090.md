# K1090: leads that an independent model-run test did not repeat

**Severity:** wrong

**Issue:** Seen once each: a lost response's items outlived its delete, and two router kills let a spend limit reach 172%

**Workaround:** Delete the conversation's items themselves

**Status:** open

**Details:** The first followed the loss of every disk of a journal, and the delete gave 200. The second had a limit of 10 cents, and its control reached 123%. An entry with batches also took 115 s to stop once, and probably waited for another feeder's lines.
By the code alone, renaming a metro would orphan its conversations. The delete of an expired response gives 410, and leaves its items.

**Found by:** an independent model-run test, at commit b5fcd1d3. No test shows them.

**Failed attempts:** None.
