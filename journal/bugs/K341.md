# K341: A delete that overtook the receipt made a delivered completion free

**Severity:** minor

**Issue:** During an upgrade, a delete through a router of 0.7.0 right after the reply can make a completion free. Such routers can also leave a closed or cancelled stream's tokens unbilled

**Workaround:** Finish the upgrade

**Status:** partly fixed. It remains in format 2 for a delete through a router of 0.7.0.

**Found by:** an independent model-run test

**Symptom:** With a delete right after each reply, 113 of 300 completions were `never_fetched` in format 1, and 40 of 300 beside a router of 0.7.0 in format 2.

**Cause:** The tombstone lacked `is_usage_deferred`, so the receipt billed nothing. A tombstone of 0.7.0 also lacks `adjustment`.

**Fix:** A tombstone keeps what a receipt needs, and a receipt for any tombstone looks for format 1's deferred usage.

In format 2, a delete through 0.7.0 erases the only copy of the counts and releases the empty record. Its tombstone is the same whether or not another
receipt was billed before, so billing from the receipt could bill twice. The tenant gets the doubt until the upgrade ends.

**Test:** `tests/journal/test_receipt_orders.py::test_receipt_that_a_delete_overtakes_is_billed_in_format_1`; the open part in `tests/known_issues/test_storage.py`.

**Cost:** A receipt that finds a tombstone takes a few more reads.

**Failed attempts:** None.
