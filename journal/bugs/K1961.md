# K1961: One slow router delayed the keyed calls of its whole metro

**Status:** fixed

**Found by:** a model-run trace of late keyed streams in a simulation with stalling routers. Their commits began up to 250 ms after their offers, although their owners were running.

**Cause:** The hash of a key selects a router that tells its first call from concurrent ones. The owner waited for that answer before it committed, although only the early grant needs it.

**Fix:** After 50 ms the commit starts without the answer, and the request gets no early grant.

**Test:** `test_paused_registrar_of_a_key_does_not_hold_its_commit` in `tests/simulator/test_slow_voters.py`.
