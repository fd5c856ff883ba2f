# K558: A waiting repeat delays its tenant's fetches

**Status:** fixed

**Found by:** an independent model-run test, from a delay in a load's record

**Symptom:** Without a fault, a `GET` of a finished response took 0.9 s instead of 10 ms, as on 0.7.0. Its tenant had just sent two non-streaming calls with one `Idempotency-Key` for another request.

**Cause:** The second call counts as a query ([K508](K508.md)), and an idle tenant has one query slot. `_handle_create` releases it at once only if the request has an outcome,
so the repeat keeps it until `_QUERY_SLOT_TIMEOUT_S`, which is 1 s.

**Fix:** A repeat releases its slot once it has found its request.

**Test:** `tests/api/test_gate.py::test_waiting_repeat_does_not_delay_a_fetch`

**Cost:** None.
