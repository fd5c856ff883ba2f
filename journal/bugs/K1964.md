# K1964: A marked retry prefilled beside its first call while voters were slow

**Status:** fixed

**Found by:** a model-run reading of the duplicate generations in [the fleet's run](../fleet-faults.md). Nearly all were a retry's prefill in another metro, which lost the vote.

**Cause:** A retry reads the key's votes during its search, but for at most 0.25 s. If that timed out, it was granted after its commit, like a first call.

**Fix:** With forwarding, a marked retry is granted only once it has won the key. That delays its first token by the time of the votes.

**Test:** `test_marked_retry_beside_slow_voters_starts_no_second_prefill` in `tests/simulator/test_slow_voters.py`.
