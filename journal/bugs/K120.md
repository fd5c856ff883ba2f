# K120: A flex backlog delayed the adoption of running attempts

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A router died with 10,000 queued flex requests, and another tenant's older streams restarted.

**Cause:** All claims waited in one queue, newest first, and a node stops an unclaimed attempt after 10 s. A sweep also began again at each change of
the members, so a flapping router could keep it from the oldest records.

**Fix:** A sweep claims started requests as it finds them, and queued flex work afterwards, oldest first, under a separate limit. Nodes also report
their unclaimed attempts ([K118](K118.md)). The sweep after an interrupted one runs to its end. A takeover now finishes even if its client disconnects
during the claim.

**Test:** `tests/simulator/test_adoption.py::test_running_attempt_is_adopted_before_a_flex_backlog`,
`test_flapping_member_does_not_keep_a_sweep_from_the_oldest_records` and `test_claim_is_adopted_although_its_caller_is_cancelled`.

**Cost:** Queued flex work is claimed only after the whole scan.

**Failed attempts:** None.
