# K25: Routers answer a stalled journal with retries on new connections

**Status:** fixed

**Found by:** the project's records

**Symptom:** A stall of etcd's disks or CPU draws many TLS handshakes, which can prolong the `journal_unavailable` replies. Against three stalled mock
members, one store with heartbeats and writes opened 16 connections in 2 s, and 57 in 12 s. No data or answer is affected.

**Cause:** A connection carries one request, and a try that has no answer keeps it. So each further try dials. The client cannot tell a stalled member
from one that lost the request in an election, where only a new try finds the new leader.

**Fix:** The tries share one HTTP/2 connection ([grpc.md](../grpc.md)).

**Test:** `tests/journal/test_etcd_client.py::test_stalled_member_gets_no_more_connections_than_a_healthy_one`

**Cost:** None.

**Failed attempts:** [herding.md](../herding.md) records two: keeping cancelled connections for 5 s changed nothing, and
not dialling a member that owes a response cut the handshakes to a third, recovered no faster, and hid a new leader for 5 s.
