# K620: A metro refused valid keys with 401 while it copied the registry

**Status:** fixed

**Found by:** a model-run test with 100,000 tenants

**Symptom:** A metro that had been down reported ready after 2.7 s, and copied the registry for 40 s. Meanwhile 832 of 1,848 calls with valid keys got 401, which no client retries.

**Cause:** A router waited at most 1 s for other metros at its start, and then took its copy for complete.

**Fix:** A key or model is unknown only while a read of the [registry log](../registry-log.md) has reached its end within the last 3 s. Otherwise it gets 503.

**Test:** `tests/simulator/test_registry_staleness.py::test_metro_that_copies_a_long_log_never_refuses_a_valid_key_with_401`
