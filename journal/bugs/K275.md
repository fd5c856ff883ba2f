# K275: After 20 idle seconds, a slow GPU's long prefill counted as a stall

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** On an engine far below its configured rate, each run of a long prompt was cancelled, until `attempts_exhausted`.

**Cause:** The fix of [K179](K179.md) returns the prefill model to its baseline, and the stall timeout used that model. The 20 s also ran during prefills that give no sample.

**Fix:** The stall timeout also consults a second model, which gets the same samples and never expires. Time in prefills does not count towards the 20 s.

**Test:** `tests/node/test_learning.py`, and the overtaken prefill in `tests/engines/test_real_homes.py`

**Cost:** After a slow period, a hung prefill is noticed late until new samples arrive, as in 0.7.0. Each prefill sample updates two models.

**Failed attempts:** None.
