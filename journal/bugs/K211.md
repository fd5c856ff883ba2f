# K211: The entry's retention broke the owner's conversations

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With a shorter `retention_s` at the owner, turn 5 got `previous_response_not_found` for a response that was 6 s old.

**Cause:** The entering router decided by its own retention when a turn must copy the conversation.

**Fix:** An answer to another metro states the owner's retention, and the shortest among a turn's sources decides.

**Test:** None. Its test was deleted when conversations were redesigned.

**Cost:** One more field in an answer. An owner of 0.7.0 omits it, and the entry then uses its own retention as before.

**Failed attempts:** None.
