# K1245: `previous_response_id` refused a conversation's turn without a documented reason

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** The call got 400 `previous_response_not_found`.

**Cause:** The restriction is deliberate, because a chain would keep a copy that the conversation's delete cannot find. Only the error named it.

**Fix:** docs/api.md states it. The behaviour is unchanged.

**Test:** None, because only the manual has changed
