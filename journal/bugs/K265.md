# K265: A metro of release 0.7.0 was shown as settled although it stored responses

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** [K203](K203.md)'s fix was incomplete.

**Cause:** A missing field was read as "no requests".

**Fix:** Such a metro is shown as `needs an upgrade`.

**Test:** `tests/metros/test_one_url.py::test_metro_of_release_0_7_0_is_not_known_to_be_settled`

**Cost:** None measured.

**Failed attempts:** None.
