# K264: A keyed turn whose parent's metro was gone got 503 for ever

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A regression of [K108](K108.md)'s fix, never released. The final 400 became a transient error.

**Cause:** The key was looked for in whichever metro the client's reference named.

**Fix:** Metros that are unknown or lost are not asked.

**Test:** `tests/metros/test_one_url.py::test_keyed_turn_whose_parent_is_in_an_unknown_metro_gets_a_final_error`

**Cost:** None measured.

**Failed attempts:** None.
