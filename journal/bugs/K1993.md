# K1993: Closed streams get another request stopped far below a spend limit

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** 12 streams without `max_tokens` were closed after 1 s. The next stream ended with `organization_spend_limit_exceeded`, with 16 of 100 cents billed.

**Cause:** The known costs of [K1990](K1990.md) included the output of running requests without a reader. Those generate for 30 s more, and that output is never billed.

**Fix:** A running request counts only with the output that it has relayed.

**Test:** `tests/simulator/test_spend_conservation.py::test_output_of_closed_streams_stops_no_request`
