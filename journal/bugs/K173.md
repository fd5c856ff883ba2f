# K173: A valid key got a final 401 from a registry that was behind

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A new entry answered 401 until its first replication, and so did an owner that had missed a key's creation during a partition.

**Cause:** A key that the copy lacked counted as invalid.

**Fix:** A router on a new journal waits for its first copy, as in [K166](K166.md); with no key and no home it waits until a metro answers. Any router
compares with two other metros at its start, for up to 1 s. An owner answers 503 `registry_stale` for a forwarded key that it does not know, so the
entry tries the next metro. Without its journal, a router answers an unknown key with 503.

**Test:** `tests/simulator/test_registry_staleness.py::test_entry_with_a_new_journal_never_refuses_a_valid_key_permanently`,
`test_owner_that_missed_a_new_key_lets_the_next_metro_serve` and `test_metro_that_was_down_has_the_changes_before_it_answers`.

**Cost:** A mistyped key gets 503 instead of 401 during a journal outage. A client that calls a running metro directly still gets 401 until the key
has arrived there, if the command left that metro out or named it as failed.

**Failed attempts:** Answering every unknown key with 503 while any metro is unreachable was rejected: one dead metro would end all 401 replies in the
fleet.
Comparing with every metro at each start made a router's messages grow with the fleet, which an existing test caught.
