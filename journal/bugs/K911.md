# K911: An adopted request's completion could escape the recount

**Status:** fixed

**Found by:** reading the code, while prices were added

**Symptom:** None was observed. A home that never ended its replay with a token count, and then completed the request, would have been billed by its own counts, up to a token for each byte.

**Cause:** The recount was skipped during a replay, because the router lacks the streamed text. That is true only of a failure: a completion has all of its text.

**Fix:** Only a failure skips it.

**Test:** `tests/simulator/test_false_claims.py::test_completion_is_recounted_although_its_replay_never_ended`
