# K177: A renewal that failed on the home silenced the expiry alert

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A home that could not store its new certificate was not counted as expiring.

**Cause:** The router raised the recorded expiry at each issue.

**Fix:** A home that asks again with the same certificate has not installed the last one, so the router then records the old expiry. The agent retries
within seconds.

**Test:** `tests/operations/test_homes.py::test_renewal_that_is_not_installed_leaves_the_recorded_expiry`.

**Cost:** After a retry that succeeds, the old expiry stays recorded until the home opens a link or renews again, so the alert can outlast its cause.
A home that stops for good after its first failed try is not counted.

**Failed attempts:** A confirmation from the home was rejected: homes of earlier releases would send none, and all raise the alert.
