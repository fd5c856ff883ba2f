# K6: A restore loses the writes after its backup

**Issue:** The loss of all of a journal's disks loses its running requests and unarchived outcomes, normally those of 2 s

**Workaround:** Use `force-recovery` while one disk is left

**Details:** The loss of every disk of a journal loses its running requests, and the outcomes that were not archived: those of about 2 s, or of a whole outage of the object store.

**Status:** open, as a [limit](../../README.md#limits) of the design

**Rank:** limit

**Found by:** the project's records

**Why it remains:** Those writes were on the lost disks only. With one disk left, `force-recovery` keeps what it holds.
Waiting for the object store in each commit would stop every stream during its outages.

**Expected failure:** `tests/simulator/test_restores.py::test_completion_outlasts_a_restore`

**Failed attempts:** None was built; this is an argument, not a measurement.
