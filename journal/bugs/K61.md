# K61: An adopted flex request could start after its deadline

**Status:** fixed

**Found by:** the project's records

**Symptom:** It could start up to 1.6 s late. The records also list that an acknowledged flex request fails with `no_capacity` when capacity shrinks.

**Cause:** The adopter's queue had no deadline, and journal time notices one late.

**Fix:** The queue gets the deadline from the request's age ([K125](K125.md)). The second symptom is unchanged, and no fix is possible: admission
cannot know of later power cuts or interactive load, and `no_capacity` at the deadline is the documented outcome.

**Test:** `tests/simulator/test_flex_queue.py::test_adopted_request_does_not_start_after_its_deadline`

**Cost:** The deadline is off by the difference between the two routers' clocks. If they are over 5 s apart, or after a journal outage, journal time
decides as before.

**Failed attempts:** None.
