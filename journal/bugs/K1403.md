# K1403: the tutorial failed when pasted

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 4 of 9 blocks gave a `SyntaxError`.

**Cause:** No blank line followed their loops.

**Fix:** They have one.

**Test:** `tests/test_docs.py`
