# K522: A draining router with TLS cut the end of a large response

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After SIGTERM, a client at 0.5 to 1 Mbit/s lost the last 7 to 64 KB of a response of about 1 MB, in 7 of 14 runs. The router exited with 0.

**Cause:** The drain asked `get_write_buffer_size`, which omits the buffer below a TLS transport ([K422](K422.md)).

**Fix:** The drain waits until each reply is acknowledged ([K550](K550.md)).

**Test:** `tests/api/test_acknowledgements.py::test_drain_and_delivery_wait_for_the_end_of_a_reply`

**Cost:** A client that stops reading can prolong a drain up to `drain_timeout_s`.

**Failed attempts:** The first fix made only the drain wait, for the kernel's queue. It passed the script, but the reply still counted as delivered too early.
