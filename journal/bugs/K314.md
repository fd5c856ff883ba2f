# K314: One home's refusal is final while the other home's agent restarts

**Status:** open

**Found by:** an independent model-run test

**Symptom:** One engine answered 400 to everything while the only other home's agent was down for 3 s. Valid requests got a final 400 within 50 ms, without the documented wait of 30 s. K107's fix leaves this case.

**Cause:** `Blame._record_refusal` counts only linked homes for `has_other_node`, and `_find_request_fault` in `router/requests/retries.py` then fails the request at once.

**Fix:** None yet.

**Test:** `tests/known_issues/test_blame_evidence.py::test_one_refusal_is_not_final_while_the_other_agent_restarts` (an expected failure).

**Cost:** None.

**Failed attempts:** No fix has been attempted.
