# K43: An accepted request starts late behind a stalled engine

**Issue:** An accepted request can start late: behind a stalled home, or on a lossy link

**Workaround:** Keep a first-token timeout

**Status:** partly fixed

**Rank:** 3

**Found by:** the project's records, and an independent model-run test

**Symptom:** A request got 200 and started after 1.76 s, against a deadline of 0.8 s. An overload without a stall also had 10 to 32 late starts.

**Cause:** The node checks the deadline only when it sends the call, and the 200 does not wait for the engine. The late starts of an overload were
[K1900](K1900.md), and agents that stalled between that check and the call.

**Fix:** A pull waits for an immediate health check of its engine, so an engine that has already stalled gets no request. Before, the next periodic check took up to 3 s to fail. On real processes, with two homes, about 900 requests and 15 stalls of 1.5 s, late first tokens fell from 21 to 2 in one run each, without a refusal.

Still open: a stall that begins after that check, or that leaves the engine's HTTP server answering; a server whose check always takes over 10 ms, for which no pull waits; and an agent that stalls after its last check of the deadline. Only a 200 that waits for the engine's output could exclude them, which is the failed attempt below.

**Test:** `tests/simulator/test_stalled_engines.py` and `tests/node/test_pull_checks.py`. A stall after the pull is in `tests/simulator/test_stalled_engines.py::test_request_is_refused_or_starts_in_time_if_its_engine_stalls_after_the_pull`.

**Cost:** Up to one HTTP request to the engine for each pull. Its median was 0.2 to 0.7 ms on a real llama-server and Ollama, idle or busy, and its maximum 6 ms. A server whose health check is slow only under load loses requests to other homes then.

**Failed attempts:** A prototype withheld the 200 until the attempt's output (two tokens) arrived, and refused the request at the grant's time limit. It passed this test, but only turns the late start into a refusal, which took up to 1.0 s on lossy links ([K58](K58.md)), against the promised 0.8 s. It also puts the record's commit after the first token, and would refuse every buffered tool call. The node protocol has no earlier sign that an engine has started. It was not kept.
