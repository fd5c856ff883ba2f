# K25: Routers answer a stalled journal with retries on new connections

**Severity:** availability

**Issue:** While etcd stalls, each router opens about five connections a second, which can prolong the 503s

**Workaround:** Give replicas their own cores and fast disks

**Status:** open

**Found by:** the project's records

**Symptom:** A stall of etcd's disks or CPU draws many TLS handshakes, which can prolong the `journal_unavailable` replies. Against three stalled mock
members, one store with heartbeats and writes opened 16 connections in 2 s, and 57 in 12 s. No data or answer is affected.

**Cause:** A connection carries one request, and a try that has no answer keeps it. So each further try dials. The client cannot tell a stalled member
from one that lost the request in an election, where only a new try finds the new leader.

**Fix:** None. A real one is to multiplex the tries on one connection (HTTP/2), which replaces the client on the path of every request.

**Test:** `tests/known_issues/test_failover.py`, an expected failure.

**Cost:** None.

**Failed attempts:** None in this round. [herding.md](../herding.md) records two earlier ones: keeping cancelled connections for 5 s changed nothing, and
not dialling a member that owes a response cut the handshakes to a third, recovered no faster, and hid a new leader for 5 s.
