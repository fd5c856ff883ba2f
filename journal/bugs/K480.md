# K480: A turn that ended with a developer message got an empty answer

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** On llama-server, 24 of 24 such Responses completed with no text, as in 0.7.0.

**Cause:** The message moved to the front, so the previous answer came last, and the engine continued it as a prefill.

**Fix:** System messages that alone follow an answer keep their position, as a user's message.

**Test:** `tests/api/test_responses.py::test_system_messages_that_form_a_turn_keep_their_position`

**Cost:** They lose the system role. A request that adds no input at all is still a prefill.

**Failed attempts:** By reasoning only: many templates refuse a system message that is not the first.
