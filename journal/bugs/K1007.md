# K1007: One home's calls for its earnings make every router of its metro merge the ledger

**Issue:** A home that keeps asking for its earnings can block each router for 80 ms every 30 s

**Details:** A home that keeps asking for its earnings makes each router of its metro merge the ledger every 30 s, instead of one router every 5 minutes. With 1,200 busy GPUs, a merge blocks a router for up to 80 ms.

**Status:** open

**Rank:** 3

**Found by:** an independent model-run review. No test shows it.

**Cause:** `node earnings` is at most 30 s old, and the router that is asked merges by itself.

**Failed attempts:** None.

**Test:** None: the block is CPU time, which the simulator does not charge.
