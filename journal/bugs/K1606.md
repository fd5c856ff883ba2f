# K1606: some duplicate generations in the testbed are untraced

**Status:** open

**Rank:** 2

**Issue:** In a few overloaded runs a call had two overlapping generations, which may exceed the exception of P2

**Found by:** an independent model-run test of release 0.9.0

**Cause:** Unknown. One call of `scenarios/peak/site-loss.toml` (seed 4422) had two for 5.8 s, and a run on saturated cores had six (seed 9204). The testbed's checker cannot tell the allowed kind ([K1607](K1607.md)) from others. [K1105](K1105.md) removed one cause, but those runs were not repeated.

**Test:** None. It has been seen only in long runs on saturated cores.

**Failed attempts:** None.
