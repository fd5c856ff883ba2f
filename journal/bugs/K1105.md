# K1105: One forwarded call with a key can start several unseen generations

**Severity:** availability

**Issue:** While journals or routers fail, one forwarded call with an `Idempotency-Key` can start an unseen, unbilled generation at each router that it tries. P2 allows one

**Workaround:** None needed. It costs only GPU time

**Status:** open

**Found by:** an independent model-run check: `forwarding-random` and `forwarding-stalls` of `scripts/check-promises`, seed 1

**Symptom:** With one voter's journal cut off, three concurrent calls with one key started seven generations in two metros. The six extra ones took at most 0.04 s each.
In the other run, a call got its key at a second router while the first was paused. The first then resumed, and ran its copy 1.5 s after the reply. Each key had one ID, one answer and one bill.

**Cause:** By reading: `Forwarder.submit` tries the next target after a 503 or a lost reply, and each target grants before its vote ends.

**Test:** None in the suite. The scenarios' rule "runs once per attempt" finds it in some runs.
That rule also reports a losing call's one generation if it starts after the call's 503, which P2 allows. Two such generations started 0.2 and 1.0 s after their replies.

**Failed attempts:** None was tried. A repeated forward could make its grant wait for the vote, at the cost of a later first token.
