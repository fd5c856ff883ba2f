# K766: Some idempotency keys got 503 while every metro was up

**Status:** fixed

**Found by:** an independent model-run test (10 keys after recoveries), and by reading the code (the other two).

**Symptom:** A key got 503 until it expired, after a router's crash had left split votes, or after several metros' journals were recovered. A rebuild of the claims after a peak day could refuse keyed requests for an hour.

**Cause:** Only a loser's own router freed its votes. The rebuild restored the claims of refused requests, read every log entry since the backup, and wrote each claim alone.

**Fix:** A call that finds no decision asks each request's metro for its outcome, which records whether it won, and repairs the votes. The rebuild skips refused requests, and copies the filter from the object store.
[idempotency-votes.md](../idempotency-votes.md#split-votes) has the rules. [K830](K830.md) is the remaining case.

**Test:** `tests/simulator/test_key_repairs.py` and `tests/models/test_vote_claims_model.py`

**Cost:** The first repeat after such a crash may spend its deadline on the repair, and get 503 once.

**Failed attempts:** None.
