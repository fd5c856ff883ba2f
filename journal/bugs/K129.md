# K129: Stated time limits are overrun

**Status:** open

**Found by:** an independent model-run test

**Symptom:** A 503 for a conversation turn or a keyed repeat took up to 5.4 s on slow disks, a 429 up to 0.84 s, and a Responses `GET` exceeded `wait`
by 5 s.

**Cause:** Each step has its own timeout, and none covers the call. A query waits for a silent owner's link whatever its `wait`, a turn reads the
journal before its submission, and the search's timer is set to the limit itself.

**Test:** `tests/known_issues/test_time_limits.py::test_fetch_returns_within_its_wait_while_the_owner_is_silent` shows the fetch only.

**Failed attempts:** No fix was tried, for lack of time. One try in the simulator showed neither the late 429 nor the late 503.
