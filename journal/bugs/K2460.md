# K2460: Moved requests waited 10 s beside the idle slots of a restarted home

**Status:** fixed

**Rank:** 2

**Found by:** `hearthline simulate-faults --seeds 21541`, whose probes got 429 15 s after the faults

**Symptom:** Both homes' agents restarted. Five requests waited 10 s for the two slots of one home, while the other took new requests and then stood idle. They filled it just as the probes arrived.

**Cause:** A request avoided any home that had lost one of its attempts for 10 s, although a restart or a lost link says little about the next attempt.

**Fix:** That time is 1 s if no home has failed an attempt of the request, and none has lost two.

**Test:** `tests/simulator/test_blame.py::test_request_returns_to_a_restarted_agent_while_the_other_home_takes_no_work`

**Cost:** While all other homes are full, a home whose link keeps failing can take a request's second attempt 9 s sooner.
