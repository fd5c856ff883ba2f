# K266: one tenant's schema violations stopped every tenant's flex work

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** One tenant sent about one request a second with `multipleOf`, which the model met by chance. Another tenant's flex request then took over 60 s
instead of 0.3 s, on two nearly idle homes.

**Cause:** The check that [K139](K139.md) added reported a violation as a refusal. When the next home's sample passed, the router took the refusal for a false
one and recorded a fault. A home with repeated faults gets no flex work.

**Fix:** A violation has its own stop reason, sent as a trailing flag of `Stopped`, and its own code, `invalid_output`. It changes neither a home's rank nor the
trust in its refusals. The router accepts the flag only for a request with `tools`, or with a `response_format` and some output. Otherwise it is a plain refusal.

**Test:** `tests/simulator/test_schema_violations.py`, `test_violations_lower_a_homes_rank_only_if_the_request_has_no_schema`

**Cost:** A home that falsely claims violations of such requests loses no rank, like one that completes them with wrong text. A router of 0.7.0 ignores the flag, so
the bug remains on it until it is upgraded. Ollama's limit on repeated tokens had the same effect: [K274](K274.md).

**Failed attempts:** None.
