# K315: An adopter counts a crash before its `Adopt` as one at token 0

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Engines crashed at about tokens 12 and 250, the second just after the owning router was killed. The request failed with `engine_crashed`, although the points differ. K110's fix leaves this case.

**Cause:** A tombstone in `node/attempts.py` had no token count, so the adopter saw a crash without output.

**Fix:** The tombstone keeps the count, and the answer to `Adopt` carries it.

**Test:** `tests/simulator/test_blame_evidence.py::test_unrelated_crash_before_an_adoption_does_not_fail_the_request`

**Cost:** None. It needs the new agent.

**Failed attempts:** None.
