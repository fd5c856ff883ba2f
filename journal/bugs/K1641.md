# K1641: `aws_session_token` was silently dropped

**Status:** fixed

**Found by:** a model-run review of the S3 client

**Symptom:** Temporary credentials gave an outage without a hint of the cause.

**Cause:** Only the key ID and the secret were read.

**Fix:** A file with a token is refused at the start, because it is read only once.

**Test:** `tests/objects/test_s3_faults.py::test_session_token_is_refused`
