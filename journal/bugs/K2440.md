# K2440: A replica's certificate expired without an alert

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test

**Symptom:** Two replicas were replaced on a fleet's day 100. The renewal on day 336 skipped their certificates, which expired on day 465 without `CredentialExpiring`. After the routers' next restart, every call got 503.

**Cause:** Only routers exported an expiry, of their own certificates, and `generate` renews each certificate separately.

**Fix:** A supervisor reports the expiry of the certificate that it has loaded, and routers export it in the same metric. That also covers a replica that was not restarted after a renewal, and a fleet without a fleet file.

**Test:** `tests/operations/test_generated_fleet.py::test_routers_export_the_expiry_of_their_replicas_certificates`

**Cost:** One field in each witness response. A replica of 0.9.0 reports none.
