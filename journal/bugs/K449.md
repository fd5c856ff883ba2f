# K449: A request ran in two metros after a refused commit

**Status:** fixed

**Found by:** the fault simulator at 88f712d, seed 9108

**Symptom:** One call started two generations that overlapped for 5.7 s.

**Cause:** A full journal failed the record's first write at once, and the request went to the next metro. The write was repeated, as it must be, and committed. Its router died before it had stored the refusal, so an adopter ran the request. The 503 did not differ from that of a router which had started nothing.

**Fix:** That 503 has its own message, and no other metro is tried after it.

**Test:** `tests/simulator/test_forwarded_refusals.py::test_request_runs_once_if_its_refused_record_is_adopted`

**Cost:** The unkeyed requests whose writes fail at the start of a journal outage get 503 instead of another metro. Both the entering and the owning router need this release.

**Failed attempts:** The first guess, [K390](K390.md), was wrong.
