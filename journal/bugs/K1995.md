# K1995: Homes that return after a flex backlog began do not speed up a batch

**Issue:** If a tenant's flex requests began to wait while only long-context homes were linked, its batch stays slow although other homes have returned

**Workaround:** Cancel the waiting flex requests

**Status:** open

**Rank:** 2

**Found by:** an independent model-run test of the fix of [K1968](K1968.md), in one run

**Symptom:** 1 of 200 lines was done after 18 s. The control finished in 2 s. This is a regression: release 0.9.0 holds no line back.

**Cause:** A waiting request is classified once, at its admission, as one that every GPU can run. The batch's lines then wait behind it for 15 s each.

**Test:** None yet.

**Failed attempts:** None.
