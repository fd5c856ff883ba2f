# K492: A finished answer was generated again although another router reached its home

**Rank:** 2

**Issue:** An answer is generated again if its router is cut off in its last second

**Workaround:** Resume after `attempt_abandoned`

**Status:** partly fixed. Open if the attempt ends within 1.25 s of the owner's last message.

**Found by:** an independent model-run test

**Symptom:** An owner lost its home and its peer for 9 s. The generation ended 1.5 s into that, and the stream got `attempt_abandoned`.

**Cause:** A home reported only active attempts as unclaimed.

**Fix:** It also reports those that finished in the last 10 s and are unconfirmed, if their link is closed or had missed a ping by then.

**Test:** `tests/simulator/test_isolated_owner.py::test_attempt_that_finishes_while_its_owner_is_cut_off_is_adopted`, and the expected failure in `tests/simulator/test_isolated_owner.py::test_attempt_that_finishes_right_after_the_partition_is_adopted`

**Cost:** After a router's death, each such attempt costs a few reads of the journal, also if its outcome is committed.

**Failed attempts:** Reporting each after 3 s of silence also reported those of live owners, because an idle link is pinged every 5 s. After 6.5 s, the owner had already moved the request.

A prototype sent each `Confirm` at once and reported every unconfirmed attempt. The expected failure and `tests/simulator/test_isolated_owner.py` then passed. It was left out because it
changes every request just before a release: it adds a write on the home's link, whose cost was not measured. With deferred confirmations, which routers of 0.7.0 send, it reported the attempts of live owners.
