# K1681: Damage to the rollouts' state resumed a stopped rollout

**Status:** fixed

**Found by:** an independent model-run review

**Symptom:** By the code, a paused or stopped rollout went on.

**Cause:** A damaged record read as the default, while the driver kept its plan.

**Fix:** The driver waits until the record is restored, which pauses the newest rollout. Each metro's progress has a copy of the stop.

**Test:** `tests/rollouts/test_targets.py::test_stop_outlasts_the_loss_of_its_record_and_status_shows_an_offline_home`; `tests/rollouts/test_relay.py`

**Cost:** None.
