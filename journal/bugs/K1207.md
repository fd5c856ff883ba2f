# K1207: A reset of a home's links restarted its streams

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of 0.9.0

**Symptom:** A home's connections were reset for 0.3 s, as when its NAT loses its table. All 8 of its streams ended with `attempt_abandoned`, although the agent and the engine kept running.

**Cause:** The owner waited for a redial only after a silent link. It took a reset for the agent's exit.

**Fix:** The owner also waits after any close that neither end has chosen. If the home redials with another `instance_id`, its agent has restarted, and the request moves at once.

A link that the home replaces counts as lost too ([K1702](K1702.md)).

**Test:** `tests/simulator/test_adoption.py::test_reset_of_every_link_of_a_home_only_pauses_its_stream`

**Cost:** After an agent's kill, a client gets `attempt_abandoned` only when the agent is back, or after 4 s. The next attempt starts no later, because it already waited for the home's answer to `Cancel`.
