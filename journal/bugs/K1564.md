# K1564: A busy metro's journal outage refuses streams beside idle GPUs

**Status:** open

**Rank:** 2

**Issue:** While the journal of a busy metro is down, 20% of the fleet's streams get 429 although GPUs are idle

**Found by:** an independent model-run simulation of 0.9.0

**Cause:** Not traced. Release 0.8.0 refused 12% in the same simulation.

**Test:** None yet.

**Failed attempts:** None.
