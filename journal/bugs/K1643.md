# K1643: A burst of long answers can grow beyond a router's memory limit

**Status:** fixed

**Rank:** 2

**Found by:** the work on [K24](K24.md)

**Symptom:** Output is charged as it arrives, and new requests are then refused. But hundreds of answers that started together could each still grow to 4 MiB. This was reasoned, and then simulated.

**Cause:** At admission a short answer and a long one look the same. Reserving each answer's largest size would refuse a router's ordinary load.

**Fix:** Once a router holds a quarter more than its limit, answers over 128 KiB fail with `no_capacity`, unbilled. That affects only the tenants that hold at least half as much as the largest, and only as many answers as restore the bound.

On a real router with the default limit, 320 blocking answers of 3.6 MB started within 7 s. Its resident memory peaked at 599 MiB, 129 completed and 191 failed. That is one run, and the run without the fix did not end within its 110 s.

**Cost:** Those answers fail although the machine may have more memory. A higher `api_memory_limit_mib` avoids that.

**Test:** `tests/simulator/test_flex_queue.py::test_admitted_answers_fit_in_the_memory`
