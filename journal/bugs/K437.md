# K437: Over TLS, a stream was billed for up to 512 KiB that were still in memory

**Severity:** wrong

**Issue:** A client that stops reading and closes pays for the text in the router's buffers: 64 KiB beyond the kernel's, or about 150 KiB with `api_certificate_path`. Its test is in `tests/api`

**Workaround:** Close a stream when you stop reading it

**Status:** partly fixed

**Found by:** an independent model-run test

**Symptom:** A client that read only the head of a 370 KB stream paid for all 20,000 tokens.

**Cause:** The fix of [K422](K422.md) lowered the TLS transport's limit only for the end of a response.

**Fix:** A stream lowers it at its start.

**Open:** About 150 KiB in the router's two buffers still count as written, against 64 KiB without TLS. The tester's streams still pay for over 18,600 tokens, against 14,700 without TLS.

**Test:** `tests/api/test_tls_deliveries.py::test_unread_stream_counts_only_its_bounded_buffers`, and the expected failure in that file

**Cost:** None.

**Failed attempts:** A limit of one byte did not lower those bills.
