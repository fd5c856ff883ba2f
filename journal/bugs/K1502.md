# K1502: a stored response's key outlasted its retention

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** For two more hours, a reused key returned the old answer, or 422.

**Cause:** A key was freed only once its request was gone.

**Fix:** It is also free once its claim is past the retention, and its request ended that long ago.

**Test:** `tests/simulator/test_key_voters.py`
