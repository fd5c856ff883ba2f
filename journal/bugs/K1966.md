# K1966: A stream that the standby continued through another machine hung if that machine failed

**Status:** fixed

**Found by:** an independent model-run test of the fix for [K1561](K1561.md), before its release. After the second machine's power loss, 6 of 12 streams got no further byte. After a reset they ended without an error event.

**Cause:** The standby read one replay, without a timeout. That had sufficed for a router of its own machine, whose replay it protects like any other stream.

**Fix:** It relays only whole frames, adds them to the stream's length and CRC, and opens another replay if one breaks. TCP keep-alives end a silent machine's connection after 3 s, and a read times out after 12 s.

**Test:** `test_stream_continues_from_another_replay_if_one_stops_within_a_frame` and the next one in `tests/router/test_resumption.py`.
