# K1257: Deletes outpaced erasure

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Erasure finished about 30 deletes a second, so 2,499 of 6,000 texts were stored 102 s after the last delete.

**Cause:** It made three calls for each delete, in groups of 16 that each waited for their slowest call.

**Fix:** It makes two calls, with up to 160 open at a time. [background-jobs.md](../background-jobs.md#erasure) has the measurements.

**Test:** `tests/archive/test_erasure.py::test_erasure_keeps_up_with_300_deletes_a_second_although_replies_are_lost`
