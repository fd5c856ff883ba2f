# K314: One home's refusal is final while the other home's agent restarts

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** One engine answered 400 to everything while the only other home's agent was down for 3 s. Valid requests got a final 400 within 50 ms, without the documented wait of 30 s. K107's fix leaves this case.

**Cause:** `Blame._record_refusal` counted only linked homes as other homes. The timeout of 30 s had a similar fault: it looked for a usable home only in the instant of its expiry. And a refusal that could not fail the request, because an engine had generated for it, excluded its home for good, even the only one.

**Fix:** A home counts for 30 s after its link has closed. In its own first 30 s, a router also counts each home in the registry that has not linked to it. Every tick with another usable home restarts the timeout. An exclusion without a timeout ends after 10 s, and a repeated refusal neither counts as a started attempt nor lengthens the history.

**Test:** `tests/simulator/test_blame_evidence.py`: `test_one_refusal_is_not_final_*`, `test_refusal_does_not_stand_because_the_busy_home_restarts_at_its_timeout` and `test_only_home_is_asked_again_after_it_refused_a_request_that_had_output`

**Cost:** For 30 s after the only other home has left, an invalid request waits 30 s for its 400. So does one in a router's first 30 s, if an enrolled home is absent and only one other has the model. Journal format 1 has no list of homes.

**Failed attempts:** None.
