# K74: A router that terminates TLS exceeds its memory bound

**Status:** open

**Found by:** the project's records, and an independent model-run test

**Symptom:** The bound of 2 GiB for 10,000 connections came from a run with 2,000. With one body of 1 KB on each, 9,900 connections take 518 MiB. With one refused body of 1 MB on each,
4,000 take 2,218 MiB and 9,000 take 4,935 MiB, although all are idle. Without TLS, those 4,000 take 72 MiB. Each figure is from one run, with the client and the router on one core.

**Cause:** Each connection keeps about 550 KiB that no tenant's account counts. The size suggests uvloop's read buffer of 256 KiB and OpenSSL's memory BIO, which does not shrink. It was not profiled.

**Fix:** None. Untried: smaller reads from the socket, or charging the buffers to the tenant and closing its idle connections beyond the budget.

**Test:** The expected failure in `tests/known_issues/test_tls_memory.py`

**Cost:** None.

**Failed attempts:** None was made.
