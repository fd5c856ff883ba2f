# K62: First tokens miss 800 ms at p99 during some faults

**Issue:** First tokens miss 800 ms at p99 in conversations, and during some faults

**Status:** open

**Rank:** 3

**Found by:** the project's records

**Symptom:** Under 99% were on time when every home's link dropped for 3 s, and when the journal leader's fsyncs took 300 ms.

**Cause:** Not investigated further.

**Fix:** None.

**Test:** None: it needs a benchmark.

**Failed attempts:** No speed work was tried.
