# K245: A cancelled generation runs to its end

**Status:** open

**Found by:** an independent model-run test

**Symptom:** A cancel was answered `cancelled`, and the engine generated for 53 s more. It happens if the owner misses the reply to the outcome's
commit and loses its session, if a delete precedes that write's retry, or if the cancel's router reaches neither the owner nor the home.

**Cause:** Only `_finish_request` in `router/requests/state.py` stops the attempt. A router that loses a request tells the node nothing, and its open
link keeps the node's 10 s timeout from starting.

**Test:** `tests/known_issues/test_core_finds.py::test_cancelled_generation_stops_if_its_owner_misses_the_commit`
