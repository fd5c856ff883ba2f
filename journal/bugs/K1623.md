# K1623: A keyed turn got its ID, and then a second one

**Status:** fixed

**Rank:** 1

**Found by:** a mixed load under random faults, before any release had it

**Symptom:** After a slow journal, four keyed turns got their IDs and then failed with `request_not_acknowledged`. A repeat of one got another ID, and another body under a used key was accepted.

**Cause:** The fix of [K1010](K1010.md) held keyed turns too, which extended [K1104](K1104.md) to them. A refusal frees its key.

**Fix:** A keyed turn whose release is unknown after 15 s gets 503. Its repeat finds the request, or starts a new one.

**Test:** `tests/simulator/test_conversation_jobs.py::test_turn_whose_release_is_unknown_gets_no_id_before_its_refusal`
