# K17: A router's crash looked like a clean end over HTTP/1.0

**Status:** fixed

**Found by:** the project's records

**Symptom:** Without chunked framing, a truncated stream ends as a whole one does.

**Cause:** HTTP/1.0 ends a body by closing the connection.

**Fix:** A stream over HTTP/1.0 gets 400 before anything is accepted. A proxy that itself hides a broken upstream, and a Node loop that skips
`finalChatCompletion()`, are outside the router; docs/api.md names both.

**Test:** `tests/api/test_connections.py::test_http_1_0_cannot_stream_because_a_crash_would_look_like_the_end`, which replaces the test of the
unframed stream.

**Cost:** A proxy that speaks HTTP/1.0 to the routers, as nginx long did by default, must be reconfigured.

**Failed attempts:** None.
