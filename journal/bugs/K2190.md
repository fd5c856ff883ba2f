# K2190: An adopter ran a request that had lost its idempotency key

**Status:** fixed

**Rank:** 2

**Found by:** a model-run reading of the records of `scripts/check-promises`

**Symptom:** A forwarded keyed call got 503, and its retry completed in another metro. 3 to 6 s after the call, the first metro generated the answer again, unseen.

**Cause:** The first router had committed the record, and failed before the vote. Its adopter could not tell that from an acknowledged request, and so ran it.

**Fix:** An adopter of a keyed request proposes its claim again, and starts no attempt before the result. It fails a loser. If the voters decide nothing within 1.5 s, the request runs as before, and so does flex work.

**Test:** The three tests of adopters in `tests/simulator/test_key_voters.py`

**Cost:** A read and up to three votes for each adopted keyed request. One that must also move waits for them.
