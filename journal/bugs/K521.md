# K521: After an adoption, a stream got `attempt_abandoned` before any token

**Rank:** 3

**Issue:** A stream by ID can get `attempt_abandoned` before any token, if its router and its home both fail

**Workaround:** Resume with `next_attempt`

**Status:** partly fixed

**Found by:** an independent model-run test

**Symptom:** A background response changed routers during its prefill, and then its home lost its power. A stream by ID without `attempt` got `attempt_abandoned`, and a later one 409.

**Cause:** An adopter assumed that its predecessor had relayed events.

**Fix:** It does not if the home's `Stopped` counts no token. Homes of 0.7.0 also send that count when they answer the `Adopt` of an ended attempt, so it counts only after the home has answered a later probe.

**Open:** The error remains if the home is lost, speaks protocol 1, or stops the attempt before that probe, about a second after the adoption. An adopter without the home's count cannot know what a client has seen.

**Test:** `tests/simulator/test_adopted_prefills.py`, and the expected failure in `tests/simulator/test_adopted_prefills.py::test_stream_carries_the_next_attempt_if_the_home_of_an_adopted_prefill_is_lost`

**Cost:** None.

**Failed attempts:** By reasoning only: letting every open stream without output continue could splice two attempts for a client that reconnects without `attempt` and skips what it has.

**Why it remains:** With the router and the home both lost, the journal is the same whether or not a token was relayed. Telling the two apart needs a commit before every first token. Assuming that none was relayed spliced two attempts ([K1200](K1200.md)).
