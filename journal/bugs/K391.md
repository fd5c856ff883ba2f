# K391: The flex reservation ignored `max_tokens`

**Status:** partly fixed

**Found by:** an independent model-run test

**Symptom:** On an idle fleet with a journal of 32 MiB, 110 of 200 accepted flex requests with `logprobs` and `max_tokens: 60` failed with `no_capacity`.

**Cause:** The fix of [K183](K183.md) reserved 4 MiB, or space for the whole context, so only six ran at a time.

**Fix:** The reservation follows the token limit and `top_logprobs`.

Still open: admission's estimate of the wait does not know the reservations. A burst with high or no token limits on a small journal is accepted,
and can wait past its deadline.

**Test:** `tests/simulator/test_journal_shares.py::test_flex_reservation_follows_the_token_limit`; the open part in `tests/known_issues/test_partial_fixes.py`.

**Cost:** One more pass over the body at each start of a flex request.

**Failed attempts:** None was made for the open part.
