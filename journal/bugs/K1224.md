# K1224: Concurrent turns were completed but did not fit

**Status:** partly fixed

**Rank:** 2

**Issue:** If concurrent answers take a full conversation over 5.25 MiB, a turn is not appended, although a later GET calls it `completed`

**Workaround:** Send one turn at a time

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** Of eight turns with a photo each, three were `completed` and absent from the items.

**Cause:** The size was checked only at the append, whose failure counted as success.

**Fix:** A turn reserves its input when it begins, and answers may exceed the limit up to 5.25 MiB. A turn beyond that gets 400. That needs concurrent answers of over 1.25 MiB in all, and a later GET still calls it `completed`.

**Test:** `tests/simulator/test_conversation_jobs.py::test_running_turns_reserve_their_space_and_refused_keyed_ones_do_not_run`. The open part is in `test_answer_that_does_not_fit_is_not_fetched_as_completed`.

**Failed attempts:** An answer's size is known only at its end, and 16 answers can have 64 MiB.

- Reserving each answer's worst case, for a context of 32,768 tokens, refused plain use. Of 16 concurrent turns, 12 completed with 16 bytes a token and 2 with 128, instead of 15. Only the second is near a bound.
- Without the limit, a document with three answers of 4 MiB exceeded a link's frame, and its read from another metro closed the link.

Storing large answers in objects of their own would work, and was not built. It adds a second place that each delete must erase, also after a late write.
