# K1268: An outage of the object store renewed a spend limit

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A tenant reached its limit of 20 cents during an outage of 68 s, and was billed 39 after it.

**Cause:** A poll counted as complete before the archiver had written its backlog, and then dropped all old reservations.

**Fix:** A metro's answer also has the costs that are still in its journal, and only such answers settle a reservation.

**Test:** `tests/simulator/test_spend_conservation.py::test_limit_is_exceeded_by_at_most_one_request_for_each_metro`
