# K151: A call without a stream hung on a silent router

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With its router paused, `complete_chat` waited for 600 s, or for ever, although another router had the completion.

**Cause:** Only streams had a limit on silence, because a call that does not stream gets no keep-alives.

**Fix:** After 15 s the client asks the next router for `/v1/models`, and repeats the call under its key. An answer to that probe counts as progress.
A fetch, cancel or delete is given 15 s beyond its wait.

**Test:** `tests/api/test_http_clients.py::test_call_without_a_stream_outlasts_silence_only_while_a_router_answers`

**Cost:** A long call sends its body again every 15 s. Its recovery timeout now also runs while the repeats get 503, so it fails after a journal outage of about 75 s, which the first connection would have outlasted.

**Failed attempts:** None.
