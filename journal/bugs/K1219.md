# K1219: OpenAI's tool loop doubled a conversation's tool call

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** With `input += response.output`, the engine got user, call, user, call, result.

**Cause:** Resent items were compared as bytes. Stored output has an `id`, and input loses it.

**Fix:** Items are compared as the messages that the engine gets, by their ID or by their position at the history's end.

**Test:** `tests/api/test_resent_items.py`
