# K38: A stolen router could change every metro's registry

**Status:** fixed

**Found by:** the project's records

**Fix:** Every entry of the [registry log](../registry-log.md) is signed, and a router's signature covers only its own metro's homes. Commands sign on the operator's machine, so no router sees their token.
No fleet has an unsigned mode: without a signer list, only the root's key signs an operator's change. A fleet file can give each machine its own API certificate and key, as the example does.

**Test:** `tests/registry/test_log.py::test_stolen_router_changes_nothing_and_cannot_stop_the_log` and `tests/simulator/test_registry_staleness.py::test_key_that_a_router_adds_without_an_operator_is_refused_in_every_metro`. The keys: `tests/operations/test_exposure.py`

**What remains:** A router must read a prompt to validate and place it, so a stolen one shows what it held, which is a [limit](../../README.md#limits) of the design. Its own API certificate works until that is revoked.

**Failed attempts:** See the design's rejected options.
