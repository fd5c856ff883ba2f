# K334: An upgrade after a restore failed running requests

**Status:** removed. What remained existed only after a restore by a supervisor of 0.7.0.

**Found by:** an independent model-run test

**Symptom:** Routers of 0.7.0 served a journal that this release had restored. The first upgraded router then ended every session, and requests that were accepted after the restore failed as lost in it.

**Cause:** The fix of [K91](K91.md) took the registration of a restore as its time, but 0.7.0 registers nothing.

**Fix:** Only routers that register a restore can serve the journal.

**Cost:** On etcd too, a restore now ends the sessions of routers of 0.7.0.

**Failed attempts:** The first fix assumed that etcd's restore cannot write, and relied on the usage batch alone.

**What remains:** A supervisor of 0.7.0 stores no marker, and neither does one whose isolated etcd refuses the write. Running requests then still fail if 0.7.0 has written no format 2 batch since the restore, or if the registering router was cut off from before it. The journal does not show which requests are from the backup, and failing one is safer than a second answer. If a router of 0.7.0 writes a batch first, the backup's requests run again, as they do under 0.7.0. `tests/operations/test_models.py::test_model_accepts_the_most_canaries_with_the_longest_prompts` shows the first case.
