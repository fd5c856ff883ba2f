# K1014: A spend limit does not count an unread answer for over a minute

**Severity:** wrong

**Issue:** A tenant that closes streams, and fetches their answers over a minute later, can exceed a spend limit by their costs

**Workaround:** Also set `--tokens-per-minute`, which counts every generated token

**Status:** partly fixed. Running and queued requests used to lose their reservations after a minute too.

**Found by:** an independent model-run test, in which streams of 133 s were billed 3.5 times the limit

**Cause:** A coordinator drops reservations that the logs do not have after 60 s, because refunds can be lost and closed streams are billed less.

**Fix:** Every 20 s, each router reports the reservations of its older requests, which keeps them for another minute.

**Why it remains:** Most closed streams are never fetched. Reserving them until their bills close would refuse their tenant for a day ([K985](K985.md)).

**Test:** `test_requests_that_run_for_minutes_keep_their_share_of_the_spend_limit`, which was billed twice its limit before
