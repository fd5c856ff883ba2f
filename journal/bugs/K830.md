# K830: A key stayed undecided if two of its requests were adopted and its votes were unreliable

**Rank:** 2

**Issue:** After router failures in two metros and a journal's recovery or a change of voters, a repeat of an `Idempotency-Key` can get 410 `request_lost` although its request has completed

**Workaround:** Fetch the request by its ID, or use a new key

**Status:** partly fixed

**Found by:** the model of the votes

**Symptom:** None has been seen.

**Cause:** Neither outcome records whether its request won, and the votes do not show it.

**Why it remains:** After a recovery, the two histories in which one or the other was acknowledged leave the same data. Choosing either could give one key two IDs.
Recording each win before the acknowledgement would add a commit to every keyed request, and that record could be lost too.

**Test:** `tests/simulator/test_key_voters.py::test_key_whose_winner_is_unknown_gets_a_final_error`, and the expected failure beside it. `tests/models/test_vote_claims_model.py` shows that every other state is resolved. It does not model a change of voters.

**Fix:** An adopter now repeats the election ([K2190](K2190.md)), so this also needs both of those elections to fail. Once every metro has voted for such a request, a repeat gets a final error instead of 503 until the key expires.
