# K308: Fetching a cancelled request could erase the bill of its stream

**Severity:** minor

**Issue:** During an upgrade, a delete through a router of 0.7.0 right after the reply can make a completion free. Such routers can also leave a closed or cancelled stream's tokens unbilled

**Workaround:** Finish the upgrade

**Status:** partly fixed. A delete through a router of 0.7.0 drops what is unbilled.

**Found by:** an independent model-run test

**Symptom:** A stream that was cancelled while a fetch waited for the same request paid only for its prompt.

**Cause:** A failure's unbilled tokens were in `Outcome.adjustment`, which any complete receipt cleared, also that of a fetch with 0 tokens.

**Fix:** They are in a field of their own, `Outcome.open_bill`, which only a higher token count changes. This also keeps them from a router of 0.7.0,
which bills an `adjustment` in full for any query. In format 1, a failure used to pay for all that was relayed; it now has a `DeferredUsage`.

**Test:** `tests/simulator/test_late_receipts.py::test_fetch_of_a_cancelled_request_leaves_the_bill_of_its_stream`, and the seeded property test
`tests/journal/test_receipt_orders.py::test_bill_equals_the_furthest_receipt`

**Expected failure:** `tests/known_issues/test_upgrade_bills.py`. With an emulated delete of 0.7.0, a stream's 40 tokens are not billed.

**Cost:** A cancelled stream that received less than was relayed has its record 30 s later. In format 1, one that was closed just before its cancel
has it at the expiry ([K18](K18.md)). In format 2, a router of 0.7.0 that deletes the request drops what is still unbilled.

**Failed attempts:** None.
