# K983: A conversation cannot be deleted whole while the metro of one of its turns is down

**Rank:** 2

**Issue:** Deleting a conversation gives 503 while a metro that ran one of its turns is down, and so does reading it while such a turn is not yet appended. The first delete erases its items

**Workaround:** Wait: the delete finishes by itself when the metro is back. If it never returns, declare it lost with `forwarding set --lost`, and erase its directories of the object store

**Status:** partly fixed. The 503 used to continue after the metro was declared lost, and a metro that returned kept the text. A metro that never returns still keeps its archived text.

**Found by:** an independent model-run test

**Why it remains:** Only a response's own metro can read or erase it. Any other reply could omit a completed turn, or report an erasure that has not happened.
No router can erase a lost metro's archive either: each metro's credential covers only its own directories, so that a stolen router cannot read or destroy the others' data.

**Failed attempts:** None can succeed under those rules. Encrypting each turn with a key in its conversation would make the text unreadable. But routers of 0.9.0 could not read such an outcome, and each fetch would need a second metro.

**Test:** `test_read_fails_instead_of_omitting_a_turn_until_its_metro_is_declared_lost`. The open part is in `tests/simulator/test_conversation_jobs.py::test_delete_erases_the_archived_text_of_a_metro_that_never_returns`.
