# K329: A cancel or a reference that met an adoption took the streamed answer for empty

**Status:** partly fixed

**Rank:** 2

**Issue:** If a home is silent for 5 s after a router's crash, a cancel loses text that the user has seen, and a reference to it gets 404

**Found by:** an independent model-run test

**Symptom:** After a router's crash, a later turn got 200 from a history without the answer that its user had seen. After a cancel that was permanent.

**Cause:** The adopter answered before the node's replay had arrived, one round trip after `Adopt`.

**Fix:** For a stored response, a cancel and a reference wait until the replay has ended, which its one message with a token count shows. That also
replaces the limit of 1 s, which cut a long replay short and added later text to a short one.

**Test:** `tests/simulator/test_references.py::test_call_that_meets_an_adoption_waits_for_the_replay`, and the expected failure in `tests/simulator/test_references.py`

**Cost:** Such a call waits for the replay, and up to 5 s if the attempt has no output yet or its home is silent. If no replay arrives by then, the text
is still lost, as part of [K16](K16.md).

**Failed attempts:** None.
