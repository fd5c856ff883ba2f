# K550: A closing TLS connection drops the end of a reply that counts as delivered

**Severity:** wrong

**Issue:** With the router's own TLS, `Connection: close` and a small send buffer, a client that stalls for 30 s can lose the end of a reply that counts as delivered, so that `store: false` erases it

**Workaround:** Use keep-alive, or terminate TLS at the load balancer

**Status:** partly fixed. The end can still stay in that buffer if the kernel's has room at the last write, but too little. That needs a small send buffer.

**Found by:** an independent model-run test

**Symptom:** Clients with `Connection: close` read JSON replies of 0.6 to 0.8 MB at 3 kB/s. Two of 14 lost the last 27 and 67 KB, and their `store: false` text was erased as delivered. A second run lost none. With keep-alive or without TLS, every cut reply remained fetchable.

**Cause:** The buffer below a TLS transport counts as written ([K422](K422.md)). Both `handle_timeout` and the TLS shutdown timeout discard it 30 s after the close.

**Fix:** Over TLS, a reply is finished only when the kernel's send buffer has room. Otherwise it times out like any unread reply, and is no delivery. In two runs of the script, 8 of 28 replies were cut, and all remained fetchable.

**Test:** `tests/api/test_tls_deliveries.py::test_reply_whose_end_stays_below_the_tls_transport_is_no_delivery`

**Cost:** One `poll` for each reply over TLS. Two of those 28 timed out although they arrived whole, so they did not count as delivered.

**Failed attempts:** By reasoning only: longer timeouts for closing connections would let a tenant keep the TLS buffers of [K74](K74.md).
