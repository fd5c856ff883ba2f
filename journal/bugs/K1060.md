# K1060: Goodput collapses in a long spike from many tenants

**Status:** fixed

**Rank:** 2

**Found by:** the measurements for release 0.9.0

**Symptom:** With 1,800 tenants and three times the peak load for 30 s, two valid runs on 32 cores had a sustained goodput of 127 and 12 of 900 requests/s. The simulator had 664.
In the second, 6.6% of the streams were cut, and 323 requests started late, which violates P4.

**Cause:** `bench` starved the homes' cores, and averaged the load of all cores, so it called the runs valid. Late offers then caused more rounds of search, which filled the routers' cores: see [K1021](K1021.md).
An independent model-run test showed that at a fifth of the size: 12 and 4 of 180/s with two fully busy cores for the homes, and 132/s with more.

**Fix:** `bench` [checks each group of cores](../testbed-launcher.md#groups-of-cores), and gives the homes more of them. [Agents cost less](../node-agent.md#tokens-in-batches), and searches send fewer reservations.
The test's run now has 127/s without a violation. On 32 cores with 10 homes a process, a valid run had a sustained goodput of 672/s without a violation, against 610/s and 83 late starts before these changes.

**Test:** `tests/testbed/test_saturated_cores.py::test_saturated_group_of_cores_invalidates_the_run`. The goodput needs 32 cores: run the case `many-tenants` of `scenarios/suites/results.toml`.
