# K221: Chance anomalies of samples can quarantine an honest home

**Status:** partly fixed

**Rank:** 3

**Issue:** An honest home is quarantined if two tenants' rare requests, which would fail any home's recount, all reach that home

**Workaround:** Check each quarantine's reason

**Found by:** an independent model-run test

**Symptom:** On llama-server, a template with a long system message, or `frequency_penalty`, made recounts fail on every home, and each was quarantined although all canaries passed.

**Cause:** The control for a failure of samples was another home's canaries, which do not show what the samples showed. After the first fix, tenants with anomalies in one sample of eight still reached six of eight on some home, once in 12,000 samples.

**Fix:** Samples count only if they are from two tenants whose samples on other homes pass. Requests with penalties are not sampled. Six anomalies in eight samples count only if those tenants have at most one in 64 elsewhere. Up to one in eight, 14 of 16 are needed. For independent samples, the chance is then below 4 in 10^10.

**Test:** `tests/simulator/test_audits.py::test_anomalies_that_every_home_shows_quarantine_none`, and `test_rare_requests_that_fail_any_homes_recount_quarantine_none`, whose last case shows the open part

**Cost:** Inflated counts that only samples show are caught later, and not at all if many homes inflate them for the same tenants.

**Why it remains:** The samples then equal those of a home that inflates these requests. Only a second run of a customer's request on another home could tell them apart, and P2 forbids that.

**Failed attempts:** A prototype let anomalous samples only start an examination with canaries. It passed the expected failure. But a home that recognised canaries and inflated two tenants' prompts was then quarantined by none of three routers, where all three do it within a minute. An operator can release an honest home, and nobody would notice the other, so it was not kept.
