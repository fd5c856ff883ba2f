# K227: One early failure costs a stream its retry after a silence

**Status:** open

**Found by:** an independent model-run test

**Symptom:** The first URL refused the connection. After 65 s of keep-alives on a flex stream the router was paused, and `ResumingHttpClient` raised
`APITimeoutError` without trying the next router.

**Cause:** `_record_failure` in `client/calls.py` resets the recovery timer for a long connection only if that did not end in a timeout, and a
keep-alive is no progress.

**Test:** `tests/known_issues/test_client_finds.py::test_silence_is_retried_after_an_early_failure_and_70_s_of_keep_alives`
