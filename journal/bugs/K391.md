# K391: The flex reservation ignored `max_tokens`

**Rank:** 2

**Issue:** On a small journal, flex requests without token limits run a few at a time, and some fail with `no_capacity`

**Workaround:** Set `max_tokens`

**Details:** On a small journal, flex requests with high or no token limits run a few at a time. A burst's last few can be accepted and fail with `no_capacity`, and more if the router has completed no similar prompt.

**Status:** partly fixed

**Found by:** an independent model-run test

**Symptom:** On an idle fleet with a journal of 32 MiB, 110 of 200 accepted flex requests with `logprobs` and `max_tokens: 60` failed with `no_capacity`.

**Cause:** The fix of [K183](K183.md) reserved 4 MiB, or space for the whole context, so only six ran at a time.

**Fix:** The reservation follows the token limit and `top_logprobs`.

Admission also estimates the wait at the concurrency that the reservations allow. Of the same burst without a token limit, after one earlier completion,
104 requests are now refused at once and 6 expire, instead of 110. In both cases 90 complete.

That estimate now includes 0.2 s of round trips for each request. In 8 simulated bursts of 48, up to 2 then expired, instead of 2 to 4.

Still open: a router that has completed no prompt of a similar size takes the output for empty.

**Test:** `tests/simulator/test_journal_shares.py::test_flex_reservation_follows_the_token_limit` and the test after it; the open part in `tests/simulator/test_journal_shares.py::test_flex_batch_that_its_reservations_delay_is_refused_or_completes`.

**Cost:** One more pass over the body at the admission and at each start of a flex request.

**Failed attempts:** Both passed the open test.

- Assuming the token limit until the first completion refused work that fits: 2 of 48 requests completed, instead of 15.
- Reserving only 256 tokens let one tenant's running requests fill the journal, and another tenant got 503. That is [K183](K183.md).
