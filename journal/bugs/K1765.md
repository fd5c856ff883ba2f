# K1765: One malformed member removed its whole keyword

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K1349](K1349.md) caused it.

**Symptom:** A repeated name in `required` made every property optional, and a list within `properties` left them all unchecked.

**Cause:** The grammar and the validator lost each keyword that the validator could not load.

**Fix:** Only the invalid and repeated members are removed.

**Test:** `tests/engines/test_schema_dialects.py::test_malformed_member_leaves_the_rest_of_its_keyword_enforced`

**Cost:** None.
