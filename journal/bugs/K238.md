# K238: An API key file with a byte order mark stopped HAProxy

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** `generate` accepted it, and HAProxy could not load the pushed file.

**Cause:** OpenSSL skips the mark only at the start of a file, and `generate` appended the key to the certificate.

**Fix:** It removes the mark from both files.

**Test:** `tests/operations/test_fleet_file.py::test_byte_order_mark_of_the_api_key_does_not_reach_the_proxy`.

**Cost:** None.

**Failed attempts:** None.
