# K412: A closed call escaped the lease of an isolated owner

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** An owner and a home were cut off together, and the client left 0.5 s later. Two attempts computed for 20 to 28 s.

**Cause:** The report of [K111](K111.md) went only to links with a running attempt. The owner had ended this one locally, and its `Cancel` waited for a commit.

**Fix:** Every linked home gets the report.

**Test:** `tests/simulator/test_isolated_owner.py::test_attempt_stops_if_its_client_leaves_just_after_a_partition`

**Cost:** Two pings for each link in each journal outage.

**Failed attempts:** None.
