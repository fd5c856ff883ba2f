# K447: A router reports ready through a metro of weight 0

**Status:** open

**Found by:** an independent model-run test. The fix of [K421](K421.md) extended it to idle routers.

**Symptom:** A router without homes was ready, and refused every request.

**Cause:** `has_ready_router` ignores the weights.

**Fix:** Not attempted.

**Test:** The expected failure in `tests/known_issues/test_false_refusals.py`

**Cost:** None.

**Failed attempts:** None.
