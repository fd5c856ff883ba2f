# K437: Over TLS, a stream was billed for up to 512 KiB that were still in memory

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A client that read only the head of a 370 KB stream paid for all 20,000 tokens.

**Cause:** The fix of [K422](K422.md) lowered the TLS transport's limit only for the end of a response.

**Fix:** A stream lowers it at its start.

**Test:** `tests/api/test_tls_deliveries.py::test_unread_stream_counts_only_its_bounded_buffers`

**Cost:** None.

**Failed attempts:** None.
