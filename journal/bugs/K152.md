# K152: A resume after the last event retried for a minute

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Resuming a finished Responses stream at its last number raised `APIConnectionError` after 61 s.

**Cause:** The empty stream looked like one that a proxy had truncated.

**Fix:** Such a stream has the comment `: end`, which the SDKs ignore and the client takes as the end.

**Test:** `tests/api/test_http_clients.py::test_resume_after_the_last_event_is_an_empty_stream`

**Cost:** None measured.

**Failed attempts:** None.
