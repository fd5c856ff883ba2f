# K116: A repeat with `1` for `1.0` gets 422

**Status:** open

**Found by:** an independent model-run test

**Symptom:** Bodies that are equal as JSON count as different if a number is written in another form.

**Cause:** The body's hash covers the decoded Python value, which distinguishes them.

**Fix:** None yet. The claim needs a second, canonical hash.

**Test:** `tests/known_issues/test_api.py::test_bodies_that_are_equal_as_json_have_one_hash`

**Failed attempts:** Changing the hash was rejected: during an upgrade, every repeat with `temperature: 1.0` would get 422 from a claim of the other
release.
