# K1260: The environment overrode the S3 endpoint

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With `AWS_ENDPOINT_URL_S3` set, the configured endpoint got no call.

**Cause:** The library reads `AWS_*` variables.

**Fix:** They are hidden while the client is built.

**Test:** `tests/objects/test_s3_faults.py::test_environment_changes_no_endpoint`
