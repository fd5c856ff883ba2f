# K555: A TLS reply that arrived whole can count as undelivered

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K550](K550.md) caused it.

**Symptom:** curl received whole `store: false` replies of 40 to 100 KB over TLS. After 72 s their text was still served, and those without a stream had no usage record.
With the router paused for 30 ms in every 40, that was 9 of 250 replies, against 0 of 252 before that fix. Without pauses it was 1 of 400.

**Cause:** `finish_response` waits for room in the kernel's send buffer, even if the kernel already has the whole reply. If the client reads it and closes before the handler resumes, no complete receipt is sent.

**Fix:** The router counts only the bytes that the client's TCP has acknowledged, and runs TLS itself on the plain transport. See [acknowledged-delivery.md](../acknowledged-delivery.md). The count is also read when the connection ends.

**Test:** `tests/api/test_acknowledgements.py::test_reply_that_is_read_and_closed_during_a_stall_is_a_delivery`

**Cost:** None.
