# K29: A garbage collection pauses a router without a bound

**Rank:** 3

**Issue:** A rare garbage collection pauses a router for about 0.2 s for each 1,000 streams

**Workaround:** Add routers

**Status:** open

**Found by:** the project's records

**Symptom:** Earlier releases paused for 43 to 220 ms, about 1 ms for each 1,000 objects. [Collections are now rare](../io-stack.md#garbage-collection), but each still scans every stream's objects.

**What a design could avoid:** An incremental collector, or a router that drains and restarts instead of collecting, has no such pause. A router that gets no CPU is the limit [K47](K47.md).

**Expected failure:** `tests/router/test_memory.py::test_collection_scans_a_bounded_number_of_live_objects`. It counts the scanned objects, because their time depends on the machine.

**Failed attempts:** Collecting only the young objects bounds the pause, but a failed stream's cycle is as old as the stream. A model had 2,100 streams of 130 objects and 7 s, of which a fifth left a cycle. A young collection every 0.5, 2 and 10 s paused for 2, 11 and 49 ms, and freed 0%, 11% and 44% of that garbage. The rest still needed the full collection of 160 to 200 ms. Python 3.11 has no way to collect a chosen part of the old objects.
