# K545: Beside a router of 0.7.0, a forwarded repeat of a finished background response reports `in_progress`

**Severity:** availability

**Issue:** A forwarded repeat of a finished background response reports `in_progress` if either router runs 0.7.0

**Workaround:** Fetch it by ID, and finish the upgrade

**Status:** open

**Found by:** an independent model-run test

**Symptom:** In one rolling upgrade, three keyed repeats reported `in_progress` for a response that had ended. Each was forwarded to a metro that still had a router of 0.7.0.

**Cause:** The fix of [K382](K382.md) needs both routers: an owner of 0.7.0 does not send `has_outcome`, and an entering router of 0.7.0 ignores it.

**Fix:** None. It ends with the upgrade, and a fetch by ID has the outcome.

**Test:** `tests/known_issues/test_operator_finds.py::test_repeat_that_is_forwarded_to_0_7_0_gets_its_outcome`

**Cost:** None.

**Failed attempts:** None. A new entering router would have to read every background request that it forwards to 0.7.0 again by ID.
