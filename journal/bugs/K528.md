# K528: A router's fast clock ended a conversation before its retention

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With `retention_s = 90`, the first turn's router was 70 s ahead, and the second turn followed 70 s later through another. From an age of 40 s it gave `previous_response_not_found`, as on 0.7.0.

**Cause:** The age of a source, which decides whether a turn is a snapshot, came from two routers' wall clocks.

**Fix:** No turn is a snapshot, so no age decides what a turn stores. A conversation lasts as long as its oldest turn, by the journal's time. See [stored-conversations.md](../stored-conversations.md).

**Test:** `tests/simulator/test_conversations.py::test_conversation_lasts_as_long_as_its_first_turn_whatever_the_clock`

**Cost:** None.

**Failed attempts:** Taking the age from journal time helped only within one metro.
