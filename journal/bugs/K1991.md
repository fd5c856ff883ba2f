# K1991: Keyed requests are cancelled at a tenth of a spend limit

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** Keyed calls that had timed out, or whose entry router was killed, got `request_cancelled` at their retry, with 10 of 100 cents billed. Release 0.9.0 promises that a keyed request runs to its end.

**Cause:** A fix of [K1014](K1014.md) cancelled a request without a reader once unread answers held a tenth of the limit. It took a lost forwarder for a departed client, and counted an answer for 90 s although it was fetched.

**Fix:** That cancel is removed, also for requests without a key. [K1014](K1014.md), [K1665](K1665.md) and [K1826](K1826.md) are open again.

**Test:** `tests/simulator/test_spend_conservation.py::test_closed_streams_with_keys_run_to_their_end`
