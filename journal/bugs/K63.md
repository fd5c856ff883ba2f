# K63: Requests are refused beside free slots when every link turns gray

**Severity:** availability

**Issue:** When every home's link turns slow at once, some requests get 429 although slots are free

**Workaround:** Retry

**Status:** open

**Found by:** the project's records

**Symptom:** An idle fleet answers 429.

**Cause:** A refusal is due after 800 ms, and a lost segment can delay every pull of a search beyond that. In the test, 8 of the 9 refusals come in the 1.5 s before the routers have measured the links and stretched the default deadline. Accepting those requests would start them late ([K58](K58.md)).

**Test:** `tests/known_issues/test_time_limits.py::test_idle_fleet_refuses_nothing_when_every_link_turns_gray`

**Failed attempts:** Two prototypes ran on the test's scenario with three seeds, 90 requests in all. Both trade refusals for late starts, so neither was kept.

| Version | 429 | 503 | Slowest refusal | Accepted, without a first token in 800 ms |
|---|---|---|---|---|
| Unchanged | 18 | 0 | 0.75 s | 28 |
| Search and grant may take 1 s longer | 9 | 5 | 1.26 s | 36 |
| Search may take 1 s longer, and every default deadline is 0.8 s later | 0 | 0 | | 53 |
