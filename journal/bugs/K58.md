# K58: An accepted request starts late on a lossy link

**Status:** open

**Found by:** the project's records

**Symptom:** The first token of an accepted request comes after its deadline. A wrong prediction or a rejected grant does the same.

**Cause:** The 200 rests on a prediction, and a segment that is lost afterwards costs a retransmission.

**Test:** `tests/known_issues/test_time_limits.py::test_accepted_requests_start_in_time_on_lossy_links`

**Failed attempts:** No fix was tried, for lack of time.
