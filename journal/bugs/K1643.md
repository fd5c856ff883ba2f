# K1643: A burst of long answers can grow beyond a router's memory limit

**Status:** open

**Rank:** 2

**Issue:** Hundreds of answers of several MiB that start together can take a router beyond its 1 GiB

**Workaround:** Set a token limit for the model

**Found by:** the work on [K24](K24.md)

**Symptom:** Output is charged as it arrives, and new requests are then refused. But hundreds of answers that start together can each still grow to 4 MiB. This is reasoned, and has not been seen.

**Cause:** An accepted request must finish, and at admission a short answer and a long one look the same.

**Fix:** None. Reserving each answer's largest size would refuse a router's ordinary load.

**Test:** `tests/simulator/test_flex_queue.py::test_admitted_answers_fit_in_1_gib` is an expected failure.
