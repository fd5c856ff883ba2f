# K32: Two late replies that were never traced

**Issue:** Two late replies and two late starts were each seen once, and never reproduced

**Status:** open, and not reproduced

**Rank:** 3

**Found by:** the project's records

**Symptom:** One test run got a late 503, and one trial had no reply for 3.8 s on an undisturbed router.

**Cause:** Unknown. Each was seen once, and the second not again after a fix of the sockets. The late 503 may have been [K1562](K1562.md), but its records are gone.

**Test:** None shows it. The nearest is that of [K49](K49.md), a late 503 with a known cause.

**Failed attempts:** Simulations with random stalls of the journal, of which the checker was not told, found K1562. After its fix, 14 of them with 5,889 requests and 1,396 refusals with 503 had no late reply and no missing one. With pauses of routers too, each of five late replies had met such a pause ([K47](K47.md)).
