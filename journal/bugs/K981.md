# K981: Conversations could lose or double a turn, and a delete missed cancelled turns

**Status:** fixed, before any release

**Found by:** an independent model-run test

| Symptom | Cause | Fix |
|---|---|---|
| A turn that its client saw complete vanished, if the object store was down as it ended and nobody read the conversation within the retention | The append gave up silently | The completion waits for the append, and is an error without it |
| Once the source of an `item_reference` expired, every later turn got 404 | The reference was stored unresolved | It gets 400. A copy would escape the delete of its source |
| After a short outage of the store, a turn whose creation had got 503 appeared beside its retry, and was billed | Its uncertain write had applied, and any reader appended any finished turn | At first a second write confirmed the turn to readers. Now the request is held until the first has succeeded |
| A delete left the input of cancelled turns readable | A turn without items was forgotten | The conversation keeps their IDs |

The first fix had faults of its own, which the same test found: a read between the two writes dropped a short background turn, a revoked key or a `cancel` skipped the append or delayed the stream, and old fetches depended on the conversation's metro.
The second confirmed only background and keyed turns, so another turn was missed if its client fetched it during the outage. [K984](K984.md) replaced the confirmation.

**Tests:** `test_fetch_of_a_turn_does_not_need_its_conversation`, `test_refused_turn_whose_record_was_written_is_not_appended`, `test_turn_completes_only_once_its_conversation_has_it`, `test_reference_is_refused_because_its_response_expires`, `test_delete_erases_the_input_of_a_cancelled_turn`
