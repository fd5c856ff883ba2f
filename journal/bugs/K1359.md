# K1359: A broken model passed on a home's other GPU

**Status:** fixed

**Found by:** an independent model-run test on real processes

**Symptom:** A model that refused every request reached every home.

**Cause:** The trial and the gate needed a completion on any GPU.

**Fix:** Both need one on each GPU that served before and has power.

**Test:** `tests/rollouts/test_phases.py::test_faulty_profile_stops_in_the_first_phase_and_reverts`; `tests/rollouts/test_trial.py::test_each_gpu_that_served_must_complete_a_request_if_it_has_power`

**Cost:** A home keeps its permit for up to 60 s for a GPU without power, which then stays untested ([K1762](K1762.md)).
