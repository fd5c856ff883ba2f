# K983: A conversation cannot be deleted whole while the metro of one of its turns is down

**Severity:** limit

**Issue:** Deleting a conversation gives 503 while a metro that ran one of its turns is down, and so does reading it while such a turn is not yet appended. The first delete erases its items

**Workaround:** Repeat the call when the metro is back, or declare it lost with `forwarding set --lost`. Then erase its directories of the object store, because deletes skip it

**Status:** partly fixed. The 503 used to continue after the metro was declared lost.

**Found by:** an independent model-run test

**Why it remains:** Only a response's own metro can read or erase it. Any other reply could omit a completed turn, or report an erasure that has not happened.

**Test:** `test_read_fails_instead_of_omitting_a_turn_until_its_metro_is_declared_lost`
