# K1105: one forwarded call with a key started several unseen generations

**Status:** fixed

**Found by:** an independent model-run check of `scripts/check-promises`

**Symptom:** With one voter down, 36 of 60 keys with two concurrent calls started up to six generations, and 25 had no winner.

**Cause:** The votes tied, both requests were refused, and each call then started up to three requests, each with a grant. A forwarder's next target did the same.

**Fix:** In a tie the oldest request keeps proposing for 0.5 s, while the others are refused and free their votes. A call that may have started a generation holds its next grant until that request has won.

**Test:** `tests/simulator/test_key_voters.py`

**Cost:** Such a second request starts one election later.
