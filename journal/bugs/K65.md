# K65: Claims about vLLM and GPUs had no run

**Status:** partly fixed. The claim is qualified, but the run is still missing.

**Found by:** the project's records

**Symptom:** The manual said that nothing leaks between tenants on vLLM.

**Cause:** No GPU was available, and vLLM ran only as a mock.

**Fix:** docs/engines.md says that vLLM ran only as a mock.

**Test:** None: it is a statement in the manual.

**Cost:** None.

**Failed attempts:** None.
