# K63: Requests were refused beside free slots when every link turned gray

**Status:** fixed

**Found by:** the project's records

**Symptom:** An idle fleet answered 429.

**Cause:** A default deadline was fixed at the request's arrival, before the median link showed the change. Later searches had time for only one round, in which nodes waited for other holds to end.

**Fix:** A search whose first reply is slow extends a default deadline itself. On gray links it leaves time for a second round, and nodes do not wait for the 800 ms target. See [gray-links.md](../gray-links.md#refusals-when-every-link-turns-gray). [K86](K86.md) has what remains under load.

**Test:** `tests/simulator/test_gray_links.py::test_idle_fleet_refuses_nothing_when_every_link_turns_gray`

**Cost:** The requests that were refused now start after 800 ms, within the deadline that their response states.

**Failed attempts:** Two prototypes let a search take 1 s longer. One delayed refusals to 1.26 s, and the other made every default deadline 0.8 s later.
