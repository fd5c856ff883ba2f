# K1288: A router that started in an outage paid no availability

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** An idle home was available for 109 s, and was paid for none.

**Cause:** Probes began only after the rates had been read from the object store.

**Fix:** A router probes until it knows that the month has no rate for availability.

**Test:** `tests/ledger/test_service.py::test_router_that_starts_in_an_outage_probes_until_it_has_the_rates`
