# K7: A turn with `store: true` was stored without its input

**Status:** fixed.

**Found by:** the project's records.

**Symptom:** `previous_response_id` failed for a response that was acknowledged as stored.

**Cause:** A first turn's input was dropped once its tenant held more than was free.

**Fix:** The input is always stored, and the tenant's share refuses new requests instead. That a deleted turn ends the conversations that
need it is intended.

**Test:** `tests/simulator/test_conversations.py::test_history_is_stored_until_a_delete`.

**Cost:** A tenant that leaves `store` at its default reaches its share sooner.

**Failed attempts:** None.
