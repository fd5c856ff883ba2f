# K206: One of two concurrent `forwarding set` commands had no effect

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Both exited 0, and only the routing with the higher hash applied.

**Cause:** Read, modify and merge, without a condition.

**Fix:** A new routing is an entry of the [registry log](../registry-log.md), which is valid only if its version follows the current one. The command that loses reads the table again.

**Test:** `tests/operations/test_tenants.py::test_forwarding_commands_through_different_metros_both_take_effect` and `tests/metros/test_one_url.py::test_concurrent_commands_all_take_effect`

**Failed attempts:** None.
