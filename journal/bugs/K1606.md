# K1606: duplicate generations in the testbed were untraced

**Status:** no bug of its own: it is [K1607](K1607.md)

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Cause:** One call of `scenarios/peak/site-loss.toml` (seed 4422) had two for 5.8 s, and a run on saturated cores had six (seed 9204). Their histories no longer exist, and the checker could not tell the kind that P2 allows from others.
The first matches a sequence that the simulator reproduces. A router grants a keyed call early and loses its site before the commit. The entry sends the call to another router, which generates again, while the first home waits for an adopter. That overlapped for 10.3 s, and now does for 2.3 s.
The black-box check showed two more sequences, [K2190](K2190.md) and [K2191](K2191.md).

**Test:** `tests/simulator/test_overlap.py::test_keyed_call_that_is_sent_again_overlaps_its_lost_grant_only_briefly`

**Fix:** The checker now has P2's exact rule. With it, that scenario and seed had no duplicate generation in a real run at an eighth of its size, or in a simulated one at full size. Nor had a run of 50 homes with seed 9204 on two saturated cores. The real run at full size was not repeated.
