# K2391: a guard resumed a removed engine during a partial cut

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With a budget of 420 W, the removed engine and its replacement computed at 536 W.

**Cause:** The guard of [K2371](K2371.md) enforced the whole lease on the removed engines, and the new watchdog enforced it on the others.

**Fix:** Once the budget covers a removed engine, the guard reserves its watts in its record, and continues it 3 s later. The watchdog subtracts them from each answer of the panel for 120 s, unless a gauge shows that the work has ended ([power-lease.md](../power-lease.md#an-engine-that-leaves-the-home-while-it-is-suspended)). On real processes at 420 W, only the removed engine computed, and after 125 s only its replacement.

**Test:** `tests/node/test_exits.py::test_removed_engine_resumes_only_with_watts_that_the_home_has_given_up`

**Cost:** The home's other engines lack those watts for up to 120 s. The record of an engine has two more fields.
