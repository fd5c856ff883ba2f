# K74: A router that terminates TLS exceeds its memory bound

**Severity:** availability

**Issue:** With `api_certificate_path`, idle connections that are opened between large requests take about 270 KiB each, so a router can reach 2.6 GiB instead of 2 GiB

**Workaround:** Terminate TLS at the load balancer, or lower `api_connection_limit` to 3,000

**Status:** partly fixed. Idle connections that are opened between large bodies took about 270 KiB each (2,000 connections, three runs), or 2.6 GiB at the limit. Probably uvloop's buffer reuses a freed body's resident pages. Untried: a fixed `MALLOC_MMAP_THRESHOLD_`.

**Found by:** the project's records, and an independent model-run test

**Symptom:** The bound of 2 GiB for 10,000 connections came from a run with 2,000. With one body of 1 KB on each, 9,900 connections take 518 MiB. With one refused body of 1 MB on each,
4,000 take 2,218 MiB and 9,000 take 4,935 MiB, although all are idle. Without TLS, those 4,000 take 72 MiB. Each figure is from one run, with the client and the router on one core.

**Cause:** Each connection keeps about 550 KiB that no tenant's account counts. The size suggests uvloop's read buffer of 256 KiB and OpenSSL's memory BIO, which does not shrink. It was not profiled.

**Fix:** The router sums twice each TLS connection's largest read or body, up to 256 KiB. Above half of `api_memory_limit_mib`, such a connection closes after its call. Above all of it, a connection is reset
if input other than an admitted body enlarges its buffers.

**Test:** `tests/e2e/test_tls_memory.py`, and the expected failure in `tests/known_issues/test_tls_memory.py`

**Cost:** Beyond about 250 connections that have sent 256 KiB at once, each further large request needs a new handshake. Beyond 500, the sender of a large refused body can get a reset in place of the refusal.
A closing connection keeps its buffers for up to 30 s if the client ignores the close; only each tenant's CPU budget limits their number.

**Failed attempts:** Counting each read once left 1,008 MiB for those 9,000 connections, but 1,649 MiB for 9,900 with smaller bodies. Most of those had only small reads, which were not counted. By reasoning only: a small receive buffer would slow every upload, and evicting connections by their size would cut the running streams of a large tenant.
