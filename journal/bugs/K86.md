# K86: About 1% of requests are refused while every link is gray

**Issue:** While every home's link is slow and lossy, about 1% of requests get 429 although slots are free

**Workaround:** Retry

**Status:** partly fixed. The fix of [K63](K63.md) lowered the refusals of its test from 25% to 1.3%, against a goal of 1% for each seed.

**Rank:** 3

**Found by:** the project's records

**Cause:** A refusal is due after 800 ms, which is two round trips of 300 ms. A lost segment takes one of them, and a pull holds its GPU for another.

**Test:** `tests/simulator/test_gray_links.py`. The 1% is an expected failure.

**Failed attempts:** A first round as wide as a later one gained nothing. [gray-links.md](../gray-links.md#refusals-when-every-link-turns-gray) has the other variants.
