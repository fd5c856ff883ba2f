# K187: Large replies closed the link that all tenants share

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A burst of 100 turns that continued a response with a 900 KB image ended another tenant's 20 streams with `metro_unavailable`.

**Cause:** Replies were written without backpressure, and a link closes at 24 MiB of unsent data.

**Fix:** A reply or a forwarded submission above 16 KiB waits in order until the link has at most 1 MiB unsent. Smaller messages and a stream's events
never wait.

**Test:** `tests/router/test_rpc.py`, and with a stock SDK over a link of 200 Mbit/s `tests/metros/test_shared_link.py`. The original reproduction sent random bytes as its image, which homes now refuse.

**Cost:** A large message polls the buffer every 5 ms while it waits. Replays of streams are not paced. In the original scenario the 20 streams now
complete, and 84 of the burst's own 100 turns get 503, because the link needs 3.6 s for their bodies.

**Failed attempts:** None.
