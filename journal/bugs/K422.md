# K422: Over TLS, a large reply counted as delivered while it was in memory

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With the router's own API certificate, a client read 739 of 559,286 bytes. It paid for 30,000 tokens, and its `store: false` text was erased.

**Cause:** A TLS transport passes a write of any size to its underlying transport, whose buffer `get_write_buffer_size` omits.

**Fix:** The router counts only the bytes that the client's TCP has acknowledged, and runs TLS itself on the plain transport. See [acknowledged-delivery.md](../acknowledged-delivery.md).

**Test:** `tests/api/test_acknowledgements.py::test_reply_that_the_client_does_not_read_is_no_delivery`

**Failed attempts:** Slices alone passed the test, but not the script that had found the bug. uvloop's TLS transport pauses only at 512 KiB, and a reset empties its buffer as if it had been sent.
