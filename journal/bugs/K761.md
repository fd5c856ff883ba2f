# K761: A conversation had a blank line between a prefill and its continuation

**Severity:** wrong

**Issue:** In Responses, if a turn ends with a message of the assistant and sets `continue_final_message` against its default, later turns join that message and the answer as the default would: without a blank line before a new answer, or with one before a continuation

**Workaround:** In such a conversation, send the earlier turns as `input`, joined as you need

**Status:** partly fixed

**Found by:** an independent model-run test on real llama-server. Release 0.8.0 has it too.

**Symptom:** After the prefill `x = 123` and the answer `45`, the next turn's prompt had a blank line between the two.

**Cause:** Each run of the assistant's items was joined with a blank line.

**Fix:** An output message that follows a message of the assistant without a `status` is joined to it without a separator. The stored items do not record an explicit `continue_final_message`, which the remainder needs.

**Test:** `tests/api/test_prefill_turns.py`
