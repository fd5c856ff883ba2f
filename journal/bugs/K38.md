# K38: A stolen router could change every metro's registry

**Severity:** security

**Issue:** A stolen router has the API's TLS key

**Workaround:** Follow [the steps after a theft](../../docs/credentials.md#revoke-a-machine)

**Status:** partly fixed. That it shows the requests that it held is a [limit](../../README.md#limits) of the design. The shared TLS key is not.

**Found by:** the project's records

**Fix:** Every entry of the [registry log](../registry-log.md) is signed, and a router's signature covers only its own metro's homes. Commands sign on the operator's machine, so no router sees their token.
A fleet without a fleet file has this once its operator has run `credentials sign-tokens`.

**Test:** `tests/registry/test_log.py::test_stolen_router_changes_nothing_and_cannot_stop_the_log` and `tests/simulator/test_registry_staleness.py::test_key_that_a_router_adds_without_an_operator_is_refused_in_every_metro`

**What remains:** A router must read a prompt to validate and place it, so a stolen one shows what it held. With an API certificate for each router, it could not pose as another.

**Failed attempts:** See the design's rejected options.
