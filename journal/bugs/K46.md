# K46: A forwarded request ran twice when its owner died

**Status:** partly fixed

**Rank:** 2

**Issue:** After a forwarded call without an `Idempotency-Key` gets 503, its generation can go on unseen beside the client's retry

**Workaround:** Send an `Idempotency-Key`

**Found by:** the project's records, and an independent model-run test

**Symptom:** Five generations ran twice, for up to 5.3 s, in six power losses of a router's machine.

**Cause:** The entering router sent a request without a key to another router after a lost reply, while the dead router's grant was running.

**Fix:** It sends such a request again only if the first was never sent, or was refused. After a lost reply or confirmation the client gets 503. That
one run may still go on unseen and unbilled, also beside a client's own retry, unless the request has an `Idempotency-Key`.

**Test:** `tests/simulator/test_overlap.py::test_forwarded_request_is_not_sent_again_after_its_owner_may_have_granted_it`, and the expected failure in `tests/simulator/test_overlap.py`

**Cost:** Requests without a key that are on their way to a router when it fails get 503 instead of a second try.

**Failed attempts:** None.
