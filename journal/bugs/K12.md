# K12: A key runs again after its bucket is corrupt, or its metro is lost

**Severity:** wrong

**Issue:** After `forwarding set --lost`, a repeat of a key that the lost metro had accepted runs and is billed again

**Workaround:** Wait until clients have stopped retrying

**Status:** partly fixed: fixed for a corrupt bucket, and open after `forwarding set --lost`.

**Found by:** the project's records.

**Symptom:** A repeat ran and was billed a second time.

**Cause:** A corrupt bucket was read as an empty one.

**Fix:** Every key of a corrupt bucket gets 503 until all batches up to the bucket's revision have expired. The next lookup then deletes the
bucket. No batch overwrites it meanwhile.

**Test:** `tests/journal/test_claims.py`.

**Cost:** One key in 32,768 is refused for up to the retention.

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

**What remains:** No metro is asked for the keys of a lost one, so a repeat runs again. Only that metro knew its keys. Without a copy elsewhere, the
only safe answer is 503 for every key that it may have held, which is the state that `--lost` exists to end.
`tests/known_issues/test_metros.py::test_key_of_a_lost_metro_does_not_run_again` shows it.
