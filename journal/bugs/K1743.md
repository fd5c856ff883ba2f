# K1743: Without a forwarding table, a removed metro's IDs get 503

**Status:** partly fixed

**Rank:** 2

**Issue:** In a fleet without a forwarding table, an ID of an unknown or removed metro gets 503 instead of 404. So does the delete of a conversation that had a turn there, and its read while that turn is pending

**Workaround:** Run `forwarding set` with the remaining metros

**Found by:** an independent model-run test of the fix of [K1222](K1222.md), which caused it

**Cause:** Without that table, nothing tells a removed metro from one that a `deploy push` has not yet added to this router.

**Fix:** A batch's line with such an ID was repeated until the batch expired. It now gets the error, whose message names the command.

**Test:** `tests/batches/test_progress.py::test_line_that_refers_to_an_unlisted_metro_gets_its_error`. The open part is in `tests/simulator/test_conversation_jobs.py::test_conversation_outlasts_the_removal_of_a_metro_without_forwarding`.

**Failed attempts:** Treating an unlisted metro as lost passed the open test. It also confirmed a conversation's delete while a metro that was being added still served the text, which is [K1222](K1222.md).
Both cases give the router the same configuration and registry, so only a statement of the operator can tell them apart. The forwarding table is that statement.
