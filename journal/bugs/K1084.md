# K1084: a write that is delayed for two minutes can run a repeat unseen

**Severity:** limit

**Issue:** If the journal applies a refused repeat's write over 120 s late, that repeat is generated once, and no client sees it

**Workaround:**

**Status:** open

**Found by:** seed 4627 of `simulate-faults` at commit 3f50c837, as `P1 key_used_twice`. No test shows it.

**Cause:** A repeat that took its key to be new sent its creation twice. The first copy failed on the first request's claim, and the client got that request.
The claim was then archived, so the delayed copy's condition held again. Its record had no owner, and was adopted and run. The archived claim still decides the key, so no client got the second ID.

**Why it remains:** The simulator's fault `archive_claims` archives a claim at once, and the copy was 2.6 s late. A real router archives only claims that are `MIN_ARCHIVED_AGE_S` old, and the write also needs its router's session.
The fix is that an adopter checks a keyed request's claim before it runs it. The simulator and its seeds are unchanged.

**Failed attempts:** None.
