# K182: One small request took a router to 1.6 GiB

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** References to 40 responses, each with 1 MB of small arrays in its input, exhausted a router's memory.

**Cause:** Stored histories, and the request's own body, were held as Python objects while other responses were read, at up to 40 times the size that
was accounted.

**Fix:** Items stay encoded until the conversation is known to be within 1 MiB. A body with references is decoded again after the reads, and nothing
decoded is held across an `await`.

**Test:** `tests/api/test_histories.py::test_histories_that_are_read_take_no_more_memory_than_their_size`

**Cost:** A body with references is decoded twice.

**Failed attempts:** None.
