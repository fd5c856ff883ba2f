# K63: Requests are refused beside free slots when every link turns gray

**Status:** open

**Found by:** the project's records

**Symptom:** An idle fleet answers 429.

**Cause:** A refusal is due after 800 ms, and a lost segment can delay every pull of a search beyond that.

**Test:** `tests/known_issues/test_time_limits.py::test_idle_fleet_refuses_nothing_when_every_link_turns_gray`

**Failed attempts:** No fix was tried, for lack of time.
