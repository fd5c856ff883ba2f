# K436: One poll let an adopter cancel queued flex work whose stream was open

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** As in [K411](K411.md), after one poll at the adopter.

**Cause:** The poll started the reader timeout, while the stream still waited at the old owner.

**Fix:** Such a request has no reader timeout.

**Test:** `tests/simulator/test_isolated_owner.py::test_queued_flex_stream_completes_after_its_owner_regains_the_journal`

**Cost:** As in K411.

**Failed attempts:** None.
