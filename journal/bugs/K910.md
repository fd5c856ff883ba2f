# K910: A spend limit does not know the costs of a metro that is down

**Severity:** limit

**Issue:** In an outage or a partition, a tenant can exceed a spend limit by the costs that cannot be read

**Workaround:** Leave a margin

**Details:** While a metro or the object store is down, a tenant can exceed a spend limit by the month's costs that cannot be read, if it was idle for two minutes and its coordinator has also restarted or moved. In a partition, each side can use a whole limit.

**Status:** open, as a [limit](../../README.md#limits) of the design

**Found by:** the design of [the fleet's limits](../fleet-limits.md)

**Why it remains:** A month's costs are in each metro's own log, which only that metro may read. A coordinator keeps each metro's last answer in memory, and waits 30 s for a new one after the tenant was idle.
Refusing longer would let one metro's outage stop every tenant with a spend limit. A limit that was already reached stays so, because the registry has that.

**Failed attempts:** None was built.

**Test:** `tests/simulator/test_fleet_limits.py::test_each_side_of_a_partition_serves_and_stays_within_the_limit` bounds the partition, and `test_idle_tenants_costs_still_count_while_their_metro_is_unreachable` covers the idle tenant.
