# K1505: a reused key ran twice within its retention

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** 28 of 2,574 repeats ran again, all after the first claims had expired.

**Cause:** One sweep dropped a key's expired claim and archived its new one. The filter's bucket kept its bytes and revision, so a router's cached lookup still applied.

**Fix:** A sweep rewrites the bucket of each claim that it moves.

**Test:** `tests/claims/test_table.py`
