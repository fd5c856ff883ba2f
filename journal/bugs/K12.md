# K12: A key runs again after its bucket is corrupt, or its metro is lost

**Status:** fixed

**Found by:** the project's records.

**Symptom:** A repeat ran and was billed a second time.

**Cause:** A corrupt bucket was read as an empty one, and only the metro that ran a request knew its key.

**Fix:** A key's claim is stored by up to three voters, which do not depend on where its request runs. A repeat of a lost metro's request gets 410. A corrupt claim refuses its key, and a
corrupt filter is rebuilt from the object store. See [the design](../idempotency-votes.md). What no design can fix is [K640](K640.md).

**Test:** `tests/simulator/test_keys.py::test_key_of_a_lost_metro_does_not_run_again`, and `tests/claims/test_table.py`

**Failed attempts:** A prototype registered each key, before its creation, in the two metros that rank highest for the key's hash. They
answered with the metros that had registered it before, and a key of a lost one got 503. The expected failures of K12 and [K13](K13.md) then passed.
Simulated, with an entry and two metros 60 ms apart, one run of keyed requests each:

| | Median first token | Median busy reply | Accepted while the smaller metro is down |
|---|---|---|---|
| Today | 147 ms | 64 ms | 44 of 60 |
| Both must answer | 212 ms | 130 ms | 0 of 60 |
| A metro that is down is skipped, so its keys are unprotected | 212 ms | 130 ms | 44 of 60 |

The first makes one metro's outage stop the others' keyed requests. Both write to two journals for a request that is then refused,
which must store nothing, and they failed five and four cases of `tests/simulator/test_forwarding.py`, on outages and overloads. Neither was kept.

Not tried: registering only between a request's admission and its commit. That also needs buckets and expiry for two more keys a request, and a gate for 0.7.0.
