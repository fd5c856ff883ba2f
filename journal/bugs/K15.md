# K15: A home can inflate its token counts

**Severity:** security

**Issue:** A home can inflate its token counts, and so the bills, [within the audits' tolerance](../../docs/models.md#what-audits-cannot-catch)

**Workaround:** Give each model a tokenizer

**Status:** open

**Found by:** the project's records

**Symptom:** A count [within the audit's tolerance](../../docs/models.md#what-audits-cannot-catch), or of a request that is not sampled, is billed as the home claims it.

**What a design could avoid:** A router could bill its own count of the text that it relays. That needs each model's tokenizer and template on every router, and CPU time for every request.
Unsent reasoning would then be free. That a home can recognise canaries is the limit [K14](K14.md).

**Expected failure:** `tests/known_issues/test_audit_errors.py::test_inflated_completion_count_is_an_anomaly`

**Failed attempts:** None was built; this is an argument, not a measurement.
