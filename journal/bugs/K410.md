# K410: `Client.stream_chat` dropped `extra_headers` after a `Restart`

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With the key in `extra_headers`, the next attempt's stream got 404.

**Cause:** The request for that stream had none of the call's options.

**Fix:** It carries `extra_headers`, `extra_query` and `timeout`.

**Test:** `test_restart_keeps_the_extra_headers_and_query` in `tests/api/test_client.py`

**Cost:** None.

**Failed attempts:** None.
