# K499: One stalled engine withheld its whole home

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** One of a home's two engines was stopped four times for 1.8 s. Of 129 requests for the other GPU's model, 45 got 429, and `/readyz` gave 503 as often. Before the fix of [K43](K43.md), none did.

**Cause:** That fix delayed the answer to a reservation until the health check had ended. A router times that answer as a probe of the link, and gives a home no work once it is 500 ms overdue.

**Fix:** If the check takes over 10 ms, the agent answers the probe with a `Report` for that handle, as for a ping. The pull still waits.

**Test:** `test_slow_check_does_not_delay_the_links_probe` in `tests/node/test_pull_checks.py`

**Cost:** One more message for each slow check. A request that only the stalled GPU could serve waits up to 800 ms for its 429.

**Failed attempts:** None.
