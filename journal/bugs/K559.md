# K559: A handover in a short journal outage restarts generations

**Severity:** availability

**Issue:** A router that hands its requests over, as at SIGINT, restarts their generations if the journal is down for the next 5 s. After a SIGKILL that takes 10 s

**Workaround:** Stop no router during a journal outage

**Status:** open

**Found by:** an independent model-run test, from two moves in a load's record

**Symptom:** A router got SIGINT 0.2 s into a journal pause of 7 s. The homes stopped all eight of its generations 5.4 to 6.2 s later.
None stopped after a SIGKILL, in a pause of 3 s, or on 0.7.0.

**Cause:** Inferred from those times and the code: the stopping router releases its attempts ([K245](K245.md)), and a node stops a released attempt after 5 s, not 10 s.
No router can adopt it without the journal.

**Fix:** None. A handover should leave the attempt its 10 s.

**Test:** `tests/known_issues/test_interrupted_work.py::test_handover_in_a_journal_outage_of_7_s_restarts_no_attempt`

**Cost:** None.

**Failed attempts:** No fix was attempted.
