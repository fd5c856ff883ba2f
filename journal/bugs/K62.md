# K62: First tokens miss 800 ms at p99 during some faults

**Issue:** First tokens miss 800 ms at p99 in conversations, and during some faults

**Status:** open

**Rank:** 3

**Found by:** the project's records

**Symptom:** Under 99% were on time when every home's link dropped for 3 s, and when the journal leader's fsyncs took 300 ms.

**Cause:** A metro whose homes have fallen silent searches them before it refuses, which leaves a long prompt no time in the next metro. A slow journal keeps committing, so its metro keeps its traffic.

**Fix:** None.

**Test:** The expected failure `tests/simulator/test_speed_goals.py::test_entry_starts_requests_in_time_while_one_metro_has_no_links`

**Failed attempts:** A prototype sent a request on to the next metro at once if no home had answered for 0.15 s, or if the last commit had taken over 0.25 s. These are the clean shares of `owner-faults.toml`, simulated at half its size, in one run each:

| | Product | Prototype |
|---|---|---|
| One metro's commits take 0.3 to 0.6 s | 98.9% | 99.6% |
| Every metro's do | 78.9% | 73.9% |
| One metro's links are down for 3 s, two seeds | 95.2, 93.6% | 97.3, 94.4% |

It was not kept. The rule for commits adds a useless hop when all journals are slow. That for links stays far below 99%, since a silence shows only after the first requests have met it.
