# K382: A forwarded repeat of a finished background response reported `in_progress`

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A keyed repeat through another metro's router got 200 with `in_progress` and no output, after a fetch had said `completed` or `cancelled`.

**Cause:** The owner's reply to a submission held only the request's info.

**Fix:** The reply says whether the request has ended. If so, the entering router reads the outcome by ID.

**Test:** `tests/simulator/test_submitter_handles.py::test_forwarded_repeat_of_a_finished_background_request_gets_its_outcome`

**Cost:** One more round trip between metros for such a repeat. Both routers need this release ([K545](K545.md)).

**Failed attempts:** None.
