# K559: A handover in a short journal outage restarts generations

**Status:** fixed

**Found by:** an independent model-run test, from two moves in a load's record

**Symptom:** A router got SIGINT 0.2 s into a journal pause of 7 s. The homes stopped all eight of its generations 5.4 to 6.2 s later.
None stopped after a SIGKILL, in a pause of 3 s, or on 0.7.0.

**Cause:** Inferred from those times and the code: the stopping router releases its attempts ([K245](K245.md)), and a node stops a released attempt after 5 s, not 10 s.
No router can adopt it without the journal.

**Fix:** A stopping router releases no attempt. Its links close, after which a node waits the full 10 s for an adopter.

**Test:** `tests/simulator/test_adoption.py::test_handover_in_a_journal_outage_of_7_s_restarts_no_attempt`

**Cost:** None.

**Failed attempts:** No fix was attempted.
