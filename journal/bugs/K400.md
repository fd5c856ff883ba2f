# K400: After a forced recovery, `push --restart` could not install a replacement replica

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The push waited 300 s and refused to restart the survivor, so the replacement never joined. With two machines lost, the journal stayed on one disk.

**Cause:** The fix of [K354](K354.md) excused a replacement only while etcd had the voter that it replaces. A recovered or restored cluster has none.

**Fix:** A replacement is also excused while etcd has no member of its name, whether voter, learner or retired. A restart then needs a majority of the new list's supervisors to be running, because the restarted replica waits for those. So if most replicas are new, the push still refuses until the operator has pushed to those, as its error says.

**Test:** `tests/journal/replicas/test_membership.py::test_status_excludes_replacements_after_a_forced_recovery`.

**Cost:** A restart of one of one or two voters interrupts the journal.

**Failed attempts:** None was built. Excusing the replacements alone would stop a sole voter, which could not start again before the push had reached them.
