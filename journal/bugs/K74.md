# K74: A router that terminates TLS exceeds its memory bound

**Status:** fixed

**Found by:** the project's records, and an independent model-run test

**Symptom:** The bound of 2 GiB for 10,000 connections came from a run with 2,000. With one body of 1 KB on each, 9,900 connections take 518 MiB. With one refused body of 1 MB on each,
4,000 take 2,218 MiB and 9,000 take 4,935 MiB, although all are idle. Without TLS, those 4,000 take 72 MiB. Each figure is from one run, with the client and the router on one core.

**Cause:** Each connection keeps about 550 KiB that no tenant's account counts. The size suggests uvloop's read buffer of 256 KiB and OpenSSL's memory BIO, which does not shrink. It was not profiled.

**Fix:** The router runs TLS itself, in slices of one record, so a connection has no read buffer of its own and its BIOs stay small. The accounting of TLS buffers is deleted.

**Test:** `tests/e2e/test_tls_memory.py`

**Cost:** None.

**Failed attempts:** Counting each read once left 1,008 MiB for those 9,000 connections, but 1,649 MiB for 9,900 with smaller bodies. Most of those had only small reads, which were not counted. By reasoning only: a small receive buffer would slow every upload, and evicting connections by their size would cut the running streams of a large tenant.
