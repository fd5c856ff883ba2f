# K492: A finished answer was generated again although another router reached its home

**Rank:** 2

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** An owner lost its home and its peer for 9 s. The generation ended 1.5 s into that, and the stream got `attempt_abandoned`.

**Cause:** A home reported only active attempts as unclaimed.

**Fix:** It also reports those that finished in the last 10 s and are unconfirmed, if their link is closed or has been silent for 3 s. A router sends `Confirm` at once, and pings the link until then.

**Test:** The four tests of finished attempts in `tests/simulator/test_isolated_owner.py`

**Cost:** One more write on the home's link for each request ([measured](../claim-before-prompt.md#the-cost-of-an-immediate-confirm)). Routers of release 0.9.0 defer `Confirm`, so newer homes report some of their finished attempts, which costs a read of the journal each.

**Failed attempts:** Reporting each after 3 s of silence also reported those of live owners, because an idle link is pinged every 5 s. After 6.5 s, the owner had already moved the request.
