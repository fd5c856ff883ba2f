# K761: A conversation had a blank line between a prefill and its continuation

**Status:** fixed

**Found by:** an independent model-run test on real llama-server. Release 0.8.0 has it too.

**Symptom:** After the prefill `x = 123` and the answer `45`, the next turn's prompt had a blank line between the two.

**Cause:** Each run of the assistant's items was joined with a blank line.

**Fix:** The output item of a continuation has `hearthline.is_continuation`, so a response ID, a reference and a resent item all carry the fact.

**Test:** `tests/e2e/test_conversations.py::test_later_turn_joins_only_a_continuation_to_its_beginning`

**Failed attempts:** The first fix inferred a continuation from the two items' `status`. That was wrong for a turn that set `continue_final_message` against its default.
