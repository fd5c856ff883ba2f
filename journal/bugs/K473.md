# K473: Requests were cancelled while their clients waited at an owner that was cut off

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A router was cut off with one unrelated home. Its calls got 503 after 36 s, when the adopter had already cancelled them as unread.

**Cause:** The fix of [K411](K411.md) released readers early only if the node reported a later owner, which a node without a link cannot do.

**Fix:** They are also released after 15 s if the link has closed.

**Test:** `tests/simulator/test_isolated_owner.py::test_blocking_call_ends_in_time_if_its_owner_is_cut_off_with_another_home`

**Cost:** If a home's link closes during a journal outage, its unkeyed calls get 503 after 15 s instead of 30 s. The requests go on.

**Failed attempts:** None.
