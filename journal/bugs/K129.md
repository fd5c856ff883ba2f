# K129: Stated time limits are overrun

**Issue:** A refusal or a fetch can be late, by up to 11 s while the journal or a metro fails

**Workaround:** Allow for that in client timeouts

**Details:** With a slow journal, a refusal takes up to 1.8 s. During faults, a turn's or a repeat's 503 has taken 11 s. A turn's 429 for its tenant's limits waits for the read of its history, and a fetch from another metro, or one of many polls in a failover, can exceed its `wait` by 5 s.

**Status:** partly fixed

**Rank:** 3

**Found by:** an independent model-run test

**Symptom:** A 503 for a conversation turn or a keyed repeat took up to 5.4 s on slow disks, a 429 up to 0.84 s, and a Responses `GET` exceeded `wait`
by 5 s.

**Cause:** Each step has its own timeout, and none covers the call. A query waited for a silent owner's link whatever its `wait`, a turn reads the
journal before its submission, and the search's timer is set to the limit itself.

**Fix:** A fetch gives a remote owner its `wait` and 80 ms. The journal has just shown the request as unfinished, so `request_pending` is true.
A Responses poll then takes the request's fields from the journal. A search now ends after 750 ms. One that ends after 800 ms, as behind a slow read
of a history, gives 503 `router_stalled` whatever the deadline, instead of a 429 for which no home was asked. The other late refusals remain, as part of [K49](K49.md), and so does the wait for
a silent router of another metro, without which nothing is known about the request.

**Test:** `tests/simulator/test_poll_limits.py`, `tests/simulator/test_refusal_times.py`, and the wait for another metro in `tests/simulator/test_poll_limits.py::test_fetch_from_a_silent_metro_returns_within_its_wait`

**Cost:** While an owner is silent, each Responses poll reads the prompt from the journal. A search, and the lookup of a key before a refusal, have 50 ms less. The fix caused [K331](K331.md).

**Failed attempts:** The simulator's timers are exact, so its 429 came after exactly 800 ms and passed the checker.
A prototype ended a fetch from another metro 0.45 s after its `wait`, which passed the expected failure. But with one of two routers silent, four of eight simulated fetches then got 503, which otherwise succeed within 1.6 s. It was not kept.
