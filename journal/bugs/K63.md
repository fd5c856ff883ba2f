# K63: Requests are refused beside free slots when every link turns gray

**Status:** open

**Found by:** the project's records

**Symptom:** An idle fleet answers 429.

**Cause:** A refusal is due after 800 ms, and a lost segment can delay every pull of a search beyond that. In the test, 8 of the 9 refusals come in the 1.5 s before the routers have measured the links and stretched the default deadline. Accepting those requests would start them late ([K58](K58.md)).

**Test:** `tests/known_issues/test_time_limits.py::test_idle_fleet_refuses_nothing_when_every_link_turns_gray`

**Failed attempts:** No fix was tried.
