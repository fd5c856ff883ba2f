# K550: A closing TLS connection drops the end of a reply that counts as delivered

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Clients with `Connection: close` read JSON replies of 0.6 to 0.8 MB at 3 kB/s. Two of 14 lost the last 27 and 67 KB, and their `store: false` text was erased as delivered. A second run lost none. With keep-alive or without TLS, every cut reply remained fetchable.

**Cause:** The buffer below a TLS transport counts as written ([K422](K422.md)). Both `handle_timeout` and the TLS shutdown timeout discard it 30 s after the close.

**Fix:** The router counts only the bytes that the client's TCP has acknowledged, and runs TLS itself on the plain transport. See [acknowledged-delivery.md](../acknowledged-delivery.md).

**Test:** `tests/api/test_acknowledgements.py::test_reply_whose_end_a_timeout_drops_is_no_delivery`

**Cost:** [K680](K680.md)

**Failed attempts:** Waiting for room in the kernel's send buffer left the case of too little room, and caused [K555](K555.md).
