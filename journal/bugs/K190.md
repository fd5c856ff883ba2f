# K190: The limit on readers ignored equivalent URLs

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Readers with an absolute or percent-encoded target were not limited, and such a POST skipped the checks of its headers.

**Cause:** The gate classified the raw target, and the application the parsed one.

**Fix:** Both use `parse_target`.

**Test:** `tests/api/test_gate.py::test_limit_on_readers_covers_equivalent_urls`

**Cost:** One more parse of the target for each call.

**Failed attempts:** None.
