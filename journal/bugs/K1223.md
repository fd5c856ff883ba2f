# K1223: A conversation dropped new items that equalled old ones

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A reused `call_id`, an unchanged result or a second "yes" was missing from the items and the prompt.

**Cause:** Input before a result was compared with the set of all stored items.

**Fix:** As for [K1219](K1219.md).

**Test:** `tests/api/test_resent_items.py`
