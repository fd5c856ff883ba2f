# K558: A waiting repeat delays its tenant's fetches

**Severity:** availability

**Issue:** A non-streaming repeat of a key whose first call is still open can delay its tenant's fetches on that router by 1 s

**Workaround:** Send one call at a time for each key

**Status:** open

**Found by:** an independent model-run test, from a delay in a load's record

**Symptom:** Without a fault, a `GET` of a finished response took 0.9 s instead of 10 ms, as on 0.7.0. Its tenant had just sent two non-streaming calls with one `Idempotency-Key` for another request.

**Cause:** The second call counts as a query ([K508](K508.md)), and an idle tenant has one query slot. `_handle_create` releases it at once only if the request has an outcome,
so the repeat keeps it until `_QUERY_SLOT_TIMEOUT_S`, which is 1 s.

**Fix:** None. The repeat could release its slot before it waits, as a long poll does.

**Test:** `tests/known_issues/test_api.py::test_waiting_repeat_does_not_delay_a_fetch`

**Cost:** None.

**Failed attempts:** No fix was attempted.
