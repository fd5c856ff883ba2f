# K767: `up` waits for a revoked home

**Severity:** availability

**Issue:** After `home revoke`, the next `hearthline up` on that state directory waits a minute for the home, and fails. Also, a router that starts while the object store is down repeats one warning at each retry, and a stream that a restore interrupts reports `archive_unavailable`

**Status:** open

**Found by:** an independent model-run test. No test in the suite shows these.

**Cause:** `testbed/cluster/readiness.py` counts every home of the plan.

**Failed attempts:** None.
