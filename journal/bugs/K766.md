# K766: Some idempotency keys get 503 while every metro is up

**Severity:** availability

**Issue:** A key can get 503 until it expires if a router's crash has left split votes, or after several metros' journals were recovered. A rebuild of the claims after a peak day may refuse keyed requests for an hour

**Status:** open

**Found by:** an independent model-run test (10 keys after recoveries), and by reading the code (the other two).

**Cause:** Not confirmed. The rebuild probably restores the claims of cancelled losers.

**Failed attempts:** None.
