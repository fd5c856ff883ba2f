# K260: A forwarded background response is billed nothing unless it is fetched

**Status:** open

**Found by:** an independent model-run test

**Symptom:** Without any fault, six background responses that entered at another metro got 200 and completed. Each had no usage record until its
expiry, and then `never_fetched` with no tokens. Release 0.7.0 bills them, and so does a submission at the owning metro.

**Cause:** A forwarder confirms with `Operation.DESCRIBE`. Since 65050fe, `_query_owned_request` does not count that as a known client, so
`settle_request` does not treat the response as ordered.

**Test:** `tests/known_issues/test_core_finds.py::test_forwarded_background_response_is_billed_without_a_fetch`
