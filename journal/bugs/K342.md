# K342: A turn whose model only another metro serves got 429 in every try

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** On an idle fleet, a turn that changed the model got `fleet_busy` for as long as it was repeated. Without its parent it got 200.

**Cause:** A turn had only its parent's metro.

**Fix:** A turn without an idempotency key is routed like a new conversation if that metro has no GPU with the model. It is stored as a snapshot, as in [K332](K332.md). A keyed turn stays, as every keyed request does, so that a repeat finds it.

**Test:** `tests/metros/test_moved_conversations.py::test_turn_goes_to_the_metro_that_has_its_model`

**Cost:** None.

**Failed attempts:** None.
