# K227: One early failure cost a stream its retry after a silence

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After a refused connection and 65 s of keep-alives, a silent router raised `APITimeoutError` without a try of the next.

**Cause:** A connection that ended in a timeout never reset the recovery timer.

**Fix:** A keep-alive on a connection of over 30 s resets it.

**Test:** `tests/api/test_http_clients.py::test_silence_is_retried_after_an_early_failure_and_70_s_of_keep_alives`

**Cost:** None measured.

**Failed attempts:** None.
