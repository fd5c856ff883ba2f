# K390: A partition duplicated a generation if its adopter had been down

**Status:** partly fixed

**Found by:** an independent model-run test

**Symptom:** A router was stopped, the other was cut off together with a home, and the first started again. Two attempts computed for 30 s, and the client got over 900 tokens of the abandoned one.

**Cause:** The lease of [K111](K111.md) is renewed while a home hears from every router. That number came from the newest directory, which lists only routers with a session.

**Fix:** The home requires the largest number of routers that the metro's directory or its own links have had in the last 24 hours.

**Open:** A router that the home does not know of: a new one, or one that has been down for longer, or since before the agent started.

**Test:** `tests/simulator/test_overlap.py::test_attempt_stops_if_its_adopter_was_down_when_the_partition_began`, and the expected failure in `tests/known_issues/test_unknown_adopter.py`

**Cost:** For a day after a metro has lost a router, a journal outage of over 10 s restarts its running generations.

**Failed attempts:** None. For the open case, the home sees exactly what it sees in a journal outage. Only stopping every generation in every such outage would close it, which `test_journal_outage_stops_no_attempt_while_every_router_reaches_the_home` forbids.
