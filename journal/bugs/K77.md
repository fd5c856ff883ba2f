# K77: Exemptions outlived the bugs that they excused

**Issue:** The black-box check excuses some late starts, silent calls and repeated prefills, and some fairness thresholds are observed values

**Status:** partly fixed

**Rank:** check

**Found by:** the project's records

**Symptom:** A forwarder could send a request twice, and a repeat that got 503 could be billed.

**Cause:** [K46](K46.md) and [K10](K10.md).

**Fix:** Both are violations now. Three exemptions stay: P4 names a lossy link ([K58](K58.md)); a prefill that is resubmitted on its home is one attempt; and after an ambiguous
try with the same key, a run cannot be attributed to the refusal. Two such runs at once are a violation ([K78](K78.md)).

**Test:** `VIOLATIONS_DURING_FAULTS` in `tests/testbed/test_check_promises.py`

**Cost:** None.

**Failed attempts:** None.
