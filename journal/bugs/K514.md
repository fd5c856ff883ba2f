# K514: Valid requests kept going to a crashing home after a healthy one had returned

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K498](K498.md) caused it.

**Symptom:** The healthy home's power returned 1 s after the faulty engine's second crash. Three of five requests still ran on that engine again, and got `engine_crashed`. Their tenant was locked out.

**Cause:** A search chose the homes to avoid once, at its start. If no other was usable then, it avoided none, however long it waited.

**Fix:** The router declines an offer from a home that has crashed twice on the request if another is usable at that time, and searches again without it.

**Test:** `tests/simulator/test_waiting_work.py::test_third_attempt_uses_a_home_that_becomes_usable_after_the_second_crash`

**Cost:** Such requests wait for each other on the healthy home ([K281](K281.md)).

**Failed attempts:** By reasoning only: restarting the search every 10 s would leave a window of that length.
