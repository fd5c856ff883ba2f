# K1258: A full embedded store stopped erasure and archiving

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** 44 of 56 deleted texts were stored after 110 s, and nothing was archived any more.

**Cause:** The entry that did not fit also blocked the indexing of earlier ones, and an erased record kept its size.

**Fix:** Due entries are indexed before a blocked one is repeated. An erasure cuts the zeros off a segment's end, and a record above 256 KiB has a segment of its own. Small objects may use half of the disk's reserve.

**Test:** `tests/archive/test_erasure.py::test_entry_that_does_not_fit_delays_no_erasure_and_repeats_no_upload` and `test_erasures_in_any_order_keep_the_other_records_and_free_the_space`

**Cost:** A small erased record keeps its space until the records after it are erased or expire.
