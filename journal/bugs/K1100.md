# K1100: A conversation's delete missed a keyed turn that had been refused

**Status:** fixed, before any release

**Found by:** an independent model-run check of the promises, in 2 of 493 deleted turns

**Symptom:** A keyed turn got 503, and its conversation was deleted. A repeat of the key then got the whole answer, which stayed in the archive.

**Cause:** The turn runs for its repeat, although the conversation has not listed it. A repeat that found no conversation was served anyway.

**Fix:** That repeat gets 404. After any failed listing of a keyed turn, the router retries in the background: it lists the turn for erasure only, or erases it if the conversation is gone.
[K1010](K1010.md) remains.

**Test:** `test_refused_keyed_turn_is_appended_only_by_its_repeat_and_erased_by_a_delete`
