# K492: A finished answer was generated again although another router reached its home

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** An owner lost its home and its peer for 9 s. The generation ended 1.5 s into that, and the stream got `attempt_abandoned`.

**Cause:** A home reported only active attempts as unclaimed.

**Fix:** It also reports those that finished in the last 10 s and are unconfirmed.

**Test:** `tests/simulator/test_isolated_owner.py::test_attempt_that_finishes_while_its_owner_is_cut_off_is_adopted`

**Cost:** After a router's death, each such attempt costs a few reads of the journal, also if its outcome is committed.

**Failed attempts:** None.
