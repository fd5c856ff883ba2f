# K547: A stream that a move broke was billed beside a router of 0.7.0

**Status:** removed

**Found by:** an independent model-run test

**Symptom:** Clients read through an entry router of 0.7.0, which was paused for 6.5 s. Their streams continued, and then ended with `attempt_abandoned` at a power cut.
No client closed or fetched, yet each paid for the prompt and 161 to 191 tokens. The fix of [K520](K520.md) caused it, and no release has it.

**Cause:** Release 0.7.0 sends no receipts, so the owner presumes one whenever such a router stops reading, also at a timeout of their link. K520 took any receipt of an earlier attempt for a client's close.

**Fix:** `Receipt.is_presumed` marks these receipts, which count only for their own attempt, as before K520.

**Test:** None. Routers of different releases no longer call each other.

**Cost:** A stream that its client closes on a router of 0.7.0 is free if its request then moves, as it is in that release. The README's row of [K341](K341.md) covers such unbilled streams.

**Failed attempts:** None.
