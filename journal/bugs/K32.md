# K32: Two late replies that were never traced

**Issue:** Two late replies and two late starts were each seen once, and never reproduced

**Status:** open, and not reproduced

**Rank:** 3

**Found by:** the project's records

**Symptom:** One test run got a late 503, and one trial had no reply for 3.8 s on an undisturbed router.

**Cause:** Unknown. Each was seen once, and the second not again after a fix of the sockets.

**Test:** None shows it. The nearest is that of [K49](K49.md), a late 503 with a known cause.

**Failed attempts:** The records give no trigger, and no new search for one was made.
