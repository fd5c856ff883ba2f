# K65: Claims about vLLM and GPUs had no run

**Issue:** Nothing has run on a GPU or etcd 3.6, or through real SSH, systemd and `install-server`

**Workaround:** Try your setup on spare machines

**Status:** partly fixed. The claim is qualified, but the run is still missing.

**Rank:** check

**Found by:** the project's records

**Symptom:** The manual said that nothing leaks between tenants on vLLM.

**Cause:** No GPU was available, and vLLM ran only as a mock.

**Fix:** `scripts/test-engines` runs vLLM on a CPU. docs/engines.md says that no setting has been tested on a GPU.

**Test:** `tests/engines/test_real_homes.py` and `tests/engines/test_real_caches.py`, without a GPU

**Cost:** None.

**Failed attempts:** None.
