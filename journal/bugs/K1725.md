# K1725: A spend limit was exceeded during an upgrade

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** 47 cents were billed under a limit of 10.

**Cause:** An upgraded coordinator ignored the use that a holder of release 0.9.0 reported.

**Fix:** It adds that use to the holder's current period.

**Test:** `tests/router/test_spend_upgrade.py::test_use_that_an_old_holder_reports_counts_against_the_limit`
