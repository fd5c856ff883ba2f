# K1563: Calls start late after a router's pause has ended

**Status:** open

**Rank:** 3

**Issue:** For some seconds after a router's pause, forwarded calls to its metro can start over 2 s late

**Found by:** an independent model-run test of 0.9.0, in one run

**Cause:** Not traced. In the 7 s after a pause of 2.7 s, 13 calls got another metro's slot after 2.0 to 2.7 s, and two got 503 after 2.8 s.

**Test:** None. It was seen once.

**Failed attempts:** None.
