# K550: A closing TLS connection drops the end of a reply that counts as delivered

**Status:** open

**Found by:** an independent model-run test

**Symptom:** Clients with `Connection: close` read JSON replies of 0.6 to 0.8 MB at 3 kB/s. Two of 14 lost the last 27 and 67 KB, and their `store: false` text was erased as delivered. With keep-alive or without TLS, every cut reply remained fetchable.

**Cause:** The buffer below a TLS transport counts as written ([K422](K422.md)). Both `handle_timeout` and the TLS shutdown timeout discard it 30 s after the close.

**Fix:** None.

**Test:** `tests/known_issues/test_tls_close.py`

**Cost:** None.

**Failed attempts:** None. Extending both timeouts while the kernel has queued output needs a check against the TLS buffer limit ([K74](K74.md)) and the links, which share the listener.
