# K1246: Lost replies of the object store stopped every erasure

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With 2% of the replies lost, all 400 deleted texts were still stored after 110 s.

**Cause:** A pass created every pending marker again before it erased anything, ended at its first error, and recorded no progress.

**Fix:** Each request goes through the steps of its erasure alone, and an error fails only its own lookup, marker or segment. The S3 client also repeats a call until its timeout.

**Test:** `tests/archive/test_erasure.py::test_erasure_keeps_up_with_300_deletes_a_second_although_replies_are_lost`
