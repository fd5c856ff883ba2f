# K150: One call ran twice after a load balancer's 408

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After a lost reply and a 408 from HAProxy, `ResumingHttpClient` ran and billed one call twice.

**Cause:** It returned the 408 to the SDK, whose retry was a new call with a new key.

**Fix:** A retry by the SDK, recognized by its retry count and an equal request in the same thread or task, reuses the key. A proxy's 408 is also
retried by the client itself. If the caller removes the retry count's header, the SDK is told not to retry.

**Test:** `tests/api/test_client.py::test_retry_by_the_sdk_keeps_the_key`

**Cost:** None measured.

**Failed attempts:** None.
