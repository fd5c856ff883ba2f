# K380: Outdated canaries in an overload quarantined honest homes

**Status:** fixed

**Found by:** an independent model-run test. The first fix of [K350](K350.md) caused it.

**Symptom:** When every home began to fail the canaries during an overload, each router quarantined one. In the simulator, two or three of four homes were quarantined in 4 of 4 runs.

**Cause:** Control homes that were too busy to examine counted like missing ones, which allows one quarantine without evidence that the entry is right.

**Fix:** With busy controls, the router only withholds the failed GPU. From then on, the canaries for it and its controls wait up to 30 s for a slot as moved work does, four at a time.

**Test:** `tests/simulator/test_audits.py::test_overload_quarantines_a_failed_home_only_if_another_passes`.
K350's first test demanded a quarantine while no control had a slot for 100 s. A router cannot tell that case from this bug's, so that assertion is now an expected failure.

**Cost:** After a failed examination, up to four canaries per router take slots ahead of new work. The quarantine waits for a control's slot.

**Failed attempts:** None.
