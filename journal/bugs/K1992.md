# K1992: A request that a spend limit has stopped gets 429

**Status:** partly fixed

**Rank:** 3

**Issue:** A repeat with the `Idempotency-Key` of a request that a spend limit has ended gets the same 409, also after the limit is raised

**Workaround:** Use a new key

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** A stopped call got 429, and so did each retry with its key after the limit was raised. A 429 means that the call has started nothing.

**Cause:** The outcome had the status of the refusal with the same code.

**Fix:** It has the status 409, like a cancel. A failed response has the code in `hearthline.error_code`, because OpenAI's schema enumerates `error.code`.

**Why it remains:** No fix is possible within P1 and P2. A key names one request, and that has one final outcome. The stopped stream's tokens were delivered and billed, so a second run under its key would bill them twice.

**Failed attempts:** Committing the answer and withholding it let the repeat succeed after a raise, for requests without a stream. It was an exception to P2, could not cover a stopped stream, and was removed ([spend-limits.md](../spend-limits.md#decisions-before-the-commit)).

**Test:** `tests/simulator/test_spend_conservation.py::test_stopped_request_is_no_refusal`, and `test_stopped_stream_runs_again_once_the_limit_is_raised` for the open part
