# K448: A forwarded completion was not billed

**Issue:** A delivered answer is not billed if every router with its receipt dies before the commit

**Workaround:** Watch for `never_fetched` in the usage

**Status:** partly fixed. A receipt is lost if every router that has it dies before its commit. That is an expected failure in `tests/simulator/test_pending_receipts.py::test_delivery_is_billed_if_its_router_dies_during_a_journal_outage`.

**Rank:** 2

**Found by:** the fault simulator at 88f712d, seeds 4009 and 9609

**Symptom:** A client got another metro's completion, and no usage record billed it.

**Cause:** The owning metro's journal failed just after the reply, so its routers refused the receipt. The entering router was then drained. A drain did not count a receipt between two tries, and the stop dropped it.

**Fix:** A drain waits for pending receipts. A router that cannot write another metro's receipt repeats it too, so it also outlasts the sender's death.

**Test:** `tests/simulator/test_pending_receipts.py`

**Cost:** While a journal or a metro is down, a drain can last until `drain_timeout_s` ([K1603](K1603.md)). As in [K130](K130.md), a receipt is lost if every router that has it exits before the journal returns.

**Failed attempts:** A router now also copies its receipts to another once their write has failed. A kill 3 s into a journal outage then loses no bill, where it lost all of that outage before (`test_receipt_outlasts_a_later_crash_during_a_journal_outage`). A kill just after the reply still does, and copying sooner would only shorten that time.

**Why it remains:** A write to a socket and a commit cannot be atomic. After a crash between them the survivors see the same journal whether or not the client
got the text, so they must either bill an answer that was not received or forgo one that was. They forgo it.
