# K1083: a fleet whose routers lack CPU time answers keyed calls late

**Issue:** While a fleet's routers are saturated, many keyed calls get 503 after 0.8 s, a repeat can wait 3.8 s for its 503, and some refusals and starts are late

**Workaround:** Give routers cores of their own. Retry with the same key

**Status:** open

**Rank:** 2

**Found by:** [the runs at full size](../fleet-faults.md), whose checker reported these as violations of P4. No test shows it.

**Cause:** An entry gives up a call after 0.8 s, or 3 s later if its owner has reported a repeat. An owner that admits more than its core can handle misses both.
The first call may still run, so its retry in another metro can start a prefill, which loses the vote. P2 allows that, but the testbed's checker counts it as a duplicate generation.

**Failed attempts:** [Admission now counts the votes](../slow-voters.md). That cut the keyed timeouts of a simulated overload from 35% to 12%.

**Test:** None: it needs saturated routers, and the simulator charges no CPU time.
