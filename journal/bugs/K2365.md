# K2365: Many long lines still held back their tenant's short lines

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of the fix of [K2260](K2260.md)

**Symptom:** Behind 130 lines of 400 KB, none of 200 short lines finished in 30 s beside 32 idle slots.

**Cause:** Admission counted the waiting long lines against a short line's deadline, and they filled the tenant's memory for lines.

**Fix:** A request that fits every GPU is not refused for a queue that waits for rare ones. Lines for rare GPUs have a share of the memory of their own.

**Cost:** One tenant can hold three quarters of that memory instead of half.

**Test:** `tests/batches/test_idle_capacity.py::test_lines_for_a_rare_gpu_leave_memory_and_admission_to_other_lines`
