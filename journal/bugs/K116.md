# K116: A repeat with `1` for `1.0` gets 422

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Bodies that are equal as JSON count as different if a number is written in another form.

**Cause:** The body's hash covers the decoded Python value, which distinguishes them.

**Fix:** A claim also stores a canonical hash, if that differs. A claim or a router of 0.7.0 has none, so it may still need the same form. [K344](K344.md) has the other forms.

**Test:** `tests/api/test_normalization.py::test_canonical_hashes_are_equal_exactly_for_equal_bodies`, and `test_repeat_may_write_a_number_in_another_form` in `tests/e2e/test_main_job.py`

**Cost:** One more scan of a keyed body that contains `.0`, and 32 bytes in its claim.

**Failed attempts:** Changing the hash was rejected: during an upgrade, every repeat with `temperature: 1.0` would get 422 from a claim of the other
release.
