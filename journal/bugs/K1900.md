# K1900: A grant's time limit does not hold at an agent that reads late

**Status:** fixed

**Rank:** 3

**Found by:** a trace of the late starts of a simulated spike, in which agents took CPU time

**Symptom:** A request with a deadline of 0.8 s got its slot after 1.05 to 1.3 s. On 32 cores, a spike with starved agents had 83 such starts, after up to 2 s.

**Cause:** A node counts the limit from its read of the reservation, and the router assumed that the read was prompt. The router also added two round trips that the slow reply had just lengthened.
A slow agent's link then turned gray, and a grant on a gray link had no limit.

**Fix:** The limit subtracts the first reply's delay, less the router's own stall, and uses the round trip with which the reservation was sent. Every link gets a limit.
In that simulation 1 late start of 7 remained, which is [K43](K43.md)'s.

**Cost:** A grant that is late on a gray link now moves its request, which then starts later still. Two simulated runs of `quarter/gray-links.toml` had no such move.

**Test:** `tests/simulator/test_saturation.py::test_agent_that_reads_late_starts_no_attempt_late`
