# K244: After an engine crash, its requests restart one at a time for each GPU

**Status:** open

**Found by:** an independent model-run test

**Symptom:** An engine with ten generations of 10 s was killed once. They started again after 0, 10, 20 and up to 90 s, beside 23 idle slots and
behind 140 new requests. Moved work should go ahead of new work.

**Cause:** Every request of the engine becomes a suspect. `SlotLedger._has_capacity` allows one suspect on a GPU for its whole generation, and
`Blame.list_avoided_nodes` excludes the restarted home.

**Test:** `tests/known_issues/test_core_finds.py::test_requests_of_a_crashed_engine_restart_while_slots_are_free`
