# K2290: A router without a free file descriptor stopped

**Status:** fixed

**Rank:** 2

**Found by:** a model's review of an unreleased fix

**Symptom:** With no free descriptor, the loop that collects garbage raised `OSError`, which stops a router.

**Cause:** It opened `/proc/self/statm` twice a second.

**Fix:** That file stays open.

**Test:** `tests/router/test_memory.py::test_collector_needs_no_free_descriptor`
