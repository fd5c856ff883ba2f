# K1562: Late refusals and late starts in published runs

**Status:** open, and not reproduced

**Rank:** 3

**Issue:** In one run of `assistants`, 12 refusals with 503 came later than P4 allows

**Found by:** a model-run review of the records of 0.9.0

**Cause:** The 503s are not traced. The 19 late starts of the run `spike` match [K1900](K1900.md), and came from starved agents ([K1060](K1060.md)).

**Fix:** Those two. The spike's later runs on 32 cores had [no late start](../overload.md#results).

**Test:** None for the 503s, which have shown only under a whole metro's load.

**Failed attempts:** Six runs of `assistants.toml` at 1.2 times the peak on an idle VM, three of 0.9.0 and three of af15c574, had no violation in 344,000 requests. The run that showed them had shared its disk with another run.
