# K522: A draining router with TLS cut the end of a large response

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After SIGTERM, a client at 0.5 to 1 Mbit/s lost the last 7 to 64 KB of a response of about 1 MB, in 7 of 14 runs. The router exited with 0.

**Cause:** The drain asked `get_write_buffer_size`, which omits the buffer below a TLS transport ([K422](K422.md)).

**Fix:** A TLS connection is in progress while the kernel has unacknowledged data for it, because the hidden buffer refills the kernel's.

**Test:** `tests/api/test_tls_deliveries.py::test_drain_waits_until_the_end_of_a_reply_has_been_sent`

**Cost:** A TLS client that stops reading can prolong a drain up to `drain_timeout_s`.

**Failed attempts:** By reasoning only: waiting until each closing connection has gone would add 30 s for every idle client that sends no `close_notify`.
