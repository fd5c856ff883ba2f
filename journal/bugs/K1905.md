# K1905: Two extreme floods delay a light tenant more than in release 0.9.0

**Status:** partly fixed

**Rank:** 3

**Issue:** While 15,000 connections send long headers at once, or refusals alone fill a router's core, more of another tenant's requests are late or refused than in release 0.9.0

**Workaround:** Limit new connections and request rates in the load balancer

**Found by:** `scripts/isolation-benchmark long-headers cheap-10000 --duration-s 6`

**Symptom:** Beside the long headers, the light tenant had 37 to 60% on time in nine runs, against 68 to 83% in three before. Beside 10,000 requests a second it had 100% in five of nine runs, and 68 to 93% in the others, against 100% in three.

**Cause:** In both, an iteration of the event loop takes about 0.1 s or more, and a request needs over ten. The [batching of steps](../router-cpu.md) adds several.
Without batching the first case had 57 and 70%, but the second 58 and 85%. The rest of the difference is not traced, and the runs vary widely.

**Failed attempts:** No batching beyond a lag of 40 ms gave 62 and 63% in the first case, but 63 and 82% in the second. A limit of 120 ms changed nothing.
Accepting 48 connections in an iteration instead of 256 gave 85 and 90% in the first case, but 77 and 98% in the second, where the p99 of a refusal rose from 0.45 s or less to 0.9 and 1.5 s.

**Fix:** A long query is no longer passed to the URL parser. The first case then had 73 and 78%, and the second 90 and 100%.

**Test:** `tests/api/test_connection_limit.py::test_flood_of_long_heads_takes_several_iterations` shows the long iterations.
