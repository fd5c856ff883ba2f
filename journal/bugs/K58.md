# K58: An accepted request starts late on a lossy link

**Issue:** An accepted request can start late: behind a stalled home, or on a lossy link

**Workaround:** Keep a first-token timeout

**Status:** open

**Rank:** 3

**Found by:** the project's records

**Symptom:** The first token of an accepted request comes after its deadline. A wrong prediction or a rejected grant does the same.

**Cause:** The 200 rests on a prediction, and a segment that is lost afterwards costs a retransmission.

**Fix:** None. No design can promise the arrival time: after the router's last decision, any segment to the client can still be lost. A promise on the engine's start needs the sign that [K43](K43.md) lacks.

**Test:** `tests/simulator/test_gray_links.py::test_accepted_requests_start_in_time_on_lossy_links`

**Failed attempts:** With the prototype of [K43](K43.md), of 40 simulated requests at 20% loss, late first tokens fell from 7 to 3, but refusals rose from 2 to 16, and five of those took 1.0 s. It was not kept.
