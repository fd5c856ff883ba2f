# K437: Over TLS, a stream was billed for up to 512 KiB that were still in memory

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A client that read only the head of a 370 KB stream paid for all 20,000 tokens.

**Cause:** The fix of [K422](K422.md) lowered the TLS transport's limit only for the end of a response.

**Fix:** The router counts only the bytes that the client's TCP has acknowledged, and runs TLS itself on the plain transport. See [acknowledged-delivery.md](../acknowledged-delivery.md).

**Test:** `tests/api/test_acknowledgements.py::test_unread_stream_counts_only_what_the_clients_kernel_holds`

**Failed attempts:** A limit of one byte did not lower those bills.
