# K176: SIGHUP kept the old API certificate of another key type

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After a change from ECDSA to RSA, the router logged a reload and served the old certificate.

**Cause:** It loaded the files into the live context, where OpenSSL keeps one certificate for each key type.

**Fix:** The listener gets a new context.

**Test:** `tests/operations/test_api_certificate.py`.

**Cost:** TLS sessions from before a reload are not resumed.

**Failed attempts:** None.
