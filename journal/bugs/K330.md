# K330: A request with many references to another metro got 503 in every try

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** On an idle fleet with 30 ms between metros, a request with 25 or more `item_reference`s to unrelated responses failed in 12 of 12 tries.

**Cause:** Unrelated responses were read one after another, and those round trips used up the second within which the owner must answer.

**Fix:** After two unrelated responses, the rest are read together, and then their sources, 64 at a time. The first two are still read alone, because a chat's latest response holds or names all its other items. A failed read counts only if its response is needed.

**Test:** None. Its test was deleted when conversations were redesigned.

**Cost:** A request with three or more unrelated responses may read some that it does not need.

**Failed attempts:** None. Starting the deadline after the reads was rejected, because it would weaken P4. The reads still count: 64 unrelated conversations of nine turns need 13 round trips.
