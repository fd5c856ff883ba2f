# K329: A cancel or a reference that met an adoption took the streamed answer for empty

**Status:** partly fixed

**Rank:** 2

**Issue:** If a home is lost or silent for over 8 s after a router's crash, a cancel loses text that the user has seen, and a reference to it gets 404

**Found by:** an independent model-run test

**Symptom:** After a router's crash, a later turn got 200 from a history without the answer that its user had seen. After a cancel that was permanent.

**Cause:** The adopter answered before the node's replay had arrived, one round trip after `Adopt`.

**Fix:** For a stored response, a cancel and a reference wait until the replay has ended, which its one message with a token count shows. That also
replaces the limit of 1 s, which cut a long replay short and added later text to a short one.
The wait then ended after 5 s, although a silent home keeps its output for 10 s. It now lasts while a replay can come, and ends when the home has answered a later probe.
Of 12 simulated seeds, all keep the text through a silence of 8 s, and six through 9 s. Before, three did through 6 s.

**Test:** `test_call_that_meets_an_adoption_waits_for_the_replay` and `test_cancel_keeps_the_text_of_a_home_that_is_silent_for_8_s` in `tests/simulator/test_references.py`, and the expected failure beside them

**Cost:** Such a call waits for a silent home for up to 12 s. For an attempt without output it waits about 1 s instead of 5 s.

**Workaround:** Send the text itself in the next turn

**Why it remains:** After both failures only the client has the text. Keeping it would need a commit before each streamed token ([K16](K16.md)).

**Failed attempts:** The longer wait above raised the tolerated silence from under 6 s to 8 s. No wait can cover a home that never returns, and a cancel must commit its outcome.
