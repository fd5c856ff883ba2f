# K528: A router's fast clock ended a conversation before its retention

**Severity:** wrong

**Issue:** A turn that arrives through another metro can stop being continuable before its retention ends, if the router of an earlier turn had a fast clock

**Workaround:** Act on `ClockSkew`, and send the earlier turns in `input`

**Status:** partly fixed

**Found by:** an independent model-run test

**Symptom:** With `retention_s = 90`, the first turn's router was 70 s ahead, and the second turn followed 70 s later through another. From an age of 40 s it gave `previous_response_not_found`, as on 0.7.0.

**Cause:** The age of a source, which decides whether a turn is a snapshot, came from two routers' wall clocks.

**Fix:** The age is at least that in journal time. This can only add snapshots.

**Open:** By reasoning, a turn that arrives through another metro still depends on wall clocks, because no answer between routers has the journal time.

**Test:** `tests/api/test_histories.py::test_turn_copies_an_old_source_whose_router_had_a_fast_clock`, and the expected failure in `tests/known_issues/test_histories.py`

**Cost:** None.

**Failed attempts:** Nothing was built for the open part. It needs a new field in that answer, or a snapshot of every forwarded turn.
