# K641: In an overload, tenants within their share are served less than 99% of the time

**Status:** fixed

**Found by:** a test that failed after its random draws had changed ([K760](K760.md)).

**Symptom:** Over 12 simulated seeds, the sustained share has a mean of 98.97% and a minimum of 97.3%, and five seeds miss 99%. Release 0.8.0 has 98.99% and 97.3%, and six miss it. Its test used a seed that passed.

**Cause:** Nearly all misses were refusals at admission. The slots of a tenant just below the fair level vary by their square root, and each peak was refused.

**Fix:** A tenant that is often refused counts with a margin of up to 3.5 standard deviations, and a lowered slot limit recovers in seconds ([spikes.md](../spikes.md)). Six seeds have 99.2 to 100% in both phases.

**Test:** `tests/simulator/test_overload.py::test_overload_serves_99_percent_of_the_requests_within_a_share` requires 99% of three seeds together, and 97% of each.
The interim limit of 96% was a weaker check than the 99% before it: it allowed four times the misses. It described the product truthfully, and the goal stayed as an expected failure.

**Failed attempts:** None.
