# K1262: A versioned bucket was accepted, and kept deleted text

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A deleted conversation's text stayed in a version, without a warning.

**Cause:** Nothing read the version in the reply to a write.

**Fix:** The client writes a probe before its first write, and refuses every write while replies have a version.

**Test:** `tests/objects/test_s3_faults.py::test_versioned_bucket_gets_no_text`
