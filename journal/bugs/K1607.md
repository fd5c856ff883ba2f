# K1607: a keyed call that loses its key can compute for a while

**Status:** open

**Rank:** 3

**Issue:** Of concurrent calls with one `Idempotency-Key`, one that loses the key can compute for 3 s, and longer if its router or home fails

**Found by:** an independent model-run test of release 0.9.0

**Cause:** A keyed call is granted before its vote has ended, to keep the vote out of its time to first token. Only the router withdraws that grant: a home has no timeout for an early grant that is not confirmed.

**Test:** `tests/simulator/test_key_voters.py::test_concurrent_calls_with_one_key_get_one_grant`

**Failed attempts:** None.
