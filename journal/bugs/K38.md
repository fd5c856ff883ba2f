# K38: A stolen router can change every metro's registry

**Severity:** security

**Issue:** Until its revocation, a stolen router can change the registry of every metro, such as its API keys. It also has the API's TLS key, and sees admin tokens

**Workaround:** Follow [the steps after a theft](../../docs/credentials.md#revoke-a-machine)

**Status:** open. That it shows the requests that it held is a [limit](../../README.md#limits) of the design. Its other powers are not.

**Found by:** the project's records

**Why it remains:** A router must read a prompt to validate and place it, so a stolen one shows what it held. A revocation ends its access to new data.

**What a design could avoid:** Until then it can write the registry, whose changes replicate and whose revocations are permanent. It also has the API's TLS key, and sees admin tokens.
If operators signed each change and command, and each router had its own API certificate, it could forge or reuse none. That changes the registry's format and the admin protocol.

**Expected failure:** `tests/known_issues/test_access_control.py`, for the registry.

**Failed attempts:** None was built; this is an argument, not a measurement.
