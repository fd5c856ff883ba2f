# K2260: Lines that waited for a rare GPU held back their tenant's other lines

**Status:** fixed

**Rank:** 2

**Found by:** a property test, in 4 of 8 seeds

**Symptom:** While a tenant's long lines waited for the only long context, none of its short lines started, in that batch or another. Three of four GPUs were idle.

**Cause:** All lines of a tenant and a model shared one window, which the waiting lines filled.

**Fix:** A line that some GPUs of the feeder's metro cannot run uses the window of its size and capabilities. Without homes, the feeder does that for every line above 2,048 tokens or with a capability.

**Cost:** Such a line is read and parsed twice, and a tenant can queue one window for each kind of line.

**Test:** `tests/batches/test_idle_capacity.py::test_line_with_an_idle_gpu_starts_whatever_else_is_queued`
