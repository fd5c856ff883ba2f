# K422: Over TLS, a large reply counted as delivered while it was in memory

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With the router's own API certificate, a client read 739 of 559,286 bytes. It paid for 30,000 tokens, and its `store: false` text was erased.

**Cause:** A TLS transport passes a write of any size to its underlying transport, whose buffer `get_write_buffer_size` omits.

**Fix:** A reply is written in slices of 16 KiB, each after the buffer has drained, and a reset during the last wait is no delivery. Up to about 150 KiB still count as written in that buffer, like the bytes in the kernel's.

**Test:** `tests/api/test_tls_deliveries.py::test_large_reply_that_the_client_does_not_read_is_no_delivery`

**Cost:** One write for each slice.

**Failed attempts:** Slices alone passed the test, but not the tester's script. uvloop's TLS transport pauses only at 512 KiB, and a reset empties its buffer as if it had been sent.
