# K830: A key stays undecided if two of its requests were adopted and its votes are unreliable

**Rank:** 2

**Issue:** After router failures in two metros and a journal's recovery or a change of voters, an `Idempotency-Key` can get 503 until it expires

**Workaround:** Use a new key

**Details:** An `Idempotency-Key` gets 503 until it expires if two of its requests in different metros both lost their routers, no client followed either, and a voter's journal was recovered or the voters changed.

**Status:** open

**Found by:** the model of the votes

**Symptom:** None has been seen.

**Cause:** Neither outcome records whether its request won, and the votes do not show it.

**Why no fix exists:** After a recovery, the two histories in which one or the other was acknowledged leave the same data. Choosing either could give one key two IDs.
Recording each win before the acknowledgement would add a commit to every keyed request, and that record could be lost too.

**Test:** `tests/models/test_vote_claims_model.py` shows that every other state is resolved. It does not model a change of voters. No expected failure has been written: it needs two router failures and a recovery, each at one step of a vote.
