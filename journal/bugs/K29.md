# K29: A garbage collection pauses a router without a bound

**Rank:** 3

**Issue:** A rare garbage collection pauses a router for about 0.2 s for each 1,000 streams

**Workaround:** Add routers

**Status:** open

**Found by:** the project's records

**Symptom:** Earlier releases paused for 43 to 220 ms, about 1 ms for each 1,000 objects. [Collections are now rare](../io-stack.md#garbage-collection), but each still scans every stream's objects.

**What a design could avoid:** An incremental collector, or a router that drains and restarts instead of collecting, has no such pause. A router that gets no CPU is the limit [K47](K47.md).

**Expected failure:** `tests/router/test_memory.py::test_collection_scans_a_bounded_number_of_live_objects`. It counts the scanned objects, because their time depends on the machine.

**Failed attempts:** None was built; this is an argument, not a measurement.
