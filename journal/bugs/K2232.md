# K2232: A restarted replica never finished the check of its log

**Status:** fixed

**Rank:** 1

**Found by:** a run of `scenarios/peak/site-loss.toml` on the unreleased fix of [K1970](K1970.md)

**Symptom:** The replica stayed in `checking its log`.

**Cause:** The check read etcd's metrics over TLS at 127.0.0.1, and etcd then requires that address in the client's certificate. Only the tests' certificates had it.

**Fix:** That listener has no TLS. It serves metrics and no data.

**Test:** `tests/journal/replicas/test_restart.py::test_replica_restarts_with_a_certificate_that_lacks_127_0_0_1`
