# K118: On slow disks a dead router was never fenced

**Rank:** 2

**Issue:** A dead router's generations restart if each journal call takes over 3.5 s

**Workaround:** Resume after `attempt_abandoned`

**Status:** partly fixed. A request restarts if journal calls take over about 3.5 s. That is an expected failure in `tests/simulator/test_adoption.py::test_attempt_is_adopted_while_commits_take_5_s`.

**Found by:** an independent model-run test

**Symptom:** With fsyncs of 0.18 s, its requests were not adopted until the disks recovered.

**Cause:** A watcher forgot what it had seen whenever two heartbeats spanned more than 1.2 s, which two slow commits always did.

**Fix:** Each heartbeat adds at most 0.65 s to the time watched, and only a failed one resets it. So fencing needs 2 s and four heartbeats, in which a
live router on the same journal commits too. Running attempts no longer wait for that: a node names those whose link has been closed for 2 s, or
silent for 3 s, in a trailing field of `Report`, to one router at a time. That router takes the request over in three journal calls, if the record
names that node and the node answers a probe.
Since the [claim precedes the read of the prompt](../claim-before-prompt.md), two calls suffice. On three simulated seeds, the attempt survives calls of 3.5 s instead of 2.5 s.

**Test:** `tests/simulator/test_slow_journal.py` sweeps the latency from 2 ms to 5 s, for one router and for all, with and without a router's death.
`tests/simulator/test_adoption.py::test_attempt_survives_its_router_on_a_slow_journal` covers the node's report.

**Cost:** On a slow journal, fencing takes four heartbeats instead of 2 s. A live owner whose link is silent for 3 s loses the request to another router, which replays it.

**Failed attempts:** The change to fencing alone. With fsyncs of 0.3 s on real etcd, fencing, the sweep and the claim took 18 s.

**Why it remains:** A home must stop an attempt after 10 s unless a router proves that the request has not moved, or two attempts could overlap. Only the journal has that proof, so some latency defeats any timeout. A longer one delays every move from a lost home. Such a journal already refuses all new requests.
