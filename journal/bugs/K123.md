# K123: An adopted stream was silent until its end

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** If the adopter's link to the home opened after the claim, the client got all events only with the outcome.

**Cause:** The relay was started before the attempt existed, and never again.

**Fix:** Sending `Adopt` also starts the relay.

**Test:** `tests/simulator/test_adoption.py::test_adopted_stream_is_relayed_if_the_link_opens_after_the_claim`

**Cost:** None.

**Failed attempts:** None.
