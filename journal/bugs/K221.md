# K221: Two tenants' samples quarantined every honest home

**Issue:** Chance failures of an audit's recount can quarantine an honest home

**Workaround:** Check each quarantine's reason

**Status:** partly fixed. Rare anomalies of two tenants can still quarantine a home.

**Rank:** 3

**Found by:** an independent model-run test

**Symptom:** On llama-server, a template with a long system message, or `frequency_penalty`, made recounts fail on every home, and each was
quarantined although all canaries passed.

**Cause:** The control for a failure of samples was another home's canaries, which do not show what the samples showed.

**Fix:** Samples count only if they are from two tenants whose samples on other homes pass, seven times in eight. Requests with penalties are not
sampled. Two tenants that provoke an anomaly in under one sample of eight could still, by chance, reach six of eight on one home.

**Test:** `tests/simulator/test_audits.py::test_anomalies_that_every_home_shows_quarantine_none`

**Expected failure:** `tests/simulator/test_audits.py::test_rare_requests_that_fail_any_homes_recount_quarantine_none`. It places the six anomalous requests of 86 on one home, so it shows the quarantine but not its probability.

**Cost:** Inflated counts that only samples show are caught later, and not at all if many homes inflate them for the same tenants.

**Failed attempts:** None.
