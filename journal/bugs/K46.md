# K46: A forwarded request ran twice when its owner died

**Status:** partly fixed

**Rank:** 2

**Issue:** After a call without an `Idempotency-Key` gets 503 because a router has failed, its generation can go on unseen beside the client's retry

**Workaround:** Send an `Idempotency-Key`

**Found by:** the project's records, and an independent model-run test

**Symptom:** Five generations ran twice, for up to 5.3 s, in six power losses of a router's machine.

**Cause:** The entering router sent a request without a key to another router after a lost reply, while the dead router's grant was running.

**Fix:** It sends such a request again only if the first was never sent, or was refused. After a lost reply or confirmation the client gets 503. That
one run may still go on unseen and unbilled, also beside a client's own retry, unless the request has an `Idempotency-Key`.
If its record has not committed, the first router that its home tells cancels it, after 2 to 4 s instead of 10 s. A committed one is adopted, and runs for up to 30 s more, or to its end in background mode.

**Test:** `tests/simulator/test_overlap.py::test_forwarded_request_is_not_sent_again_after_its_owner_may_have_granted_it`, and the expected failure in `tests/simulator/test_overlap.py`

**Cost:** Requests without a key that are on their way to a router when it fails get 503 instead of a second try.

**Failed attempts:** Two prototypes. The figures are of one simulated run each of `one-url.toml` at a quarter of its size, which was 99.07% clean.

- **The grant waits for the entry's confirmation.** That was 97.57% clean, with 57 ms more to the mean first token. A router can still fail between the confirmation and the 200.
- **The home stops a grant that is not confirmed within 1 s.** The expected failure then passed. But with commits of 0.2 s, three of five outages of a link for 2.5 s ended a stream with `attempt_abandoned`, against none.
  Withholding the output until the confirmation removed that, and was 98.94% clean with a timeout of 2.5 s. In both variants the adopter then started a second attempt: 101 s of unseen generation instead of 33 s.

**Why it remains:** The adopter sees the same record and the same home whether or not the client got its 200, and must finish an acknowledged request. Nothing relates a retry without a key to that request.
