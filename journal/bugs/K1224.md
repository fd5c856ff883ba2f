# K1224: Concurrent turns were completed but did not fit

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** Of eight turns with a photo each, three were `completed` and absent from the items.

**Cause:** The size was checked only at the append, whose failure counted as success. An answer's size is known only at its end.

**Fix:** A turn reserves its input when it begins, and answers may exceed the limit up to 5.25 MiB. A turn beyond that is stored as a document of its own, for which the conversation has a stub.

**Cost:** Each read of such a conversation also reads those documents. A router of 0.9.0 cannot list its items.

**Failed attempts:**

- Reserving each answer's worst case, for a context of 32,768 tokens, refused plain use. Of 16 concurrent turns, 12 completed with 16 bytes a token and 2 with 128, instead of 15.
- Without the limit, a document with three answers of 4 MiB exceeded a link's frame, and its read from another metro closed the link.

**Test:** `tests/simulator/test_conversation_jobs.py::test_answers_that_do_not_fit_the_document_are_appended`, and the operations named `Large` in `tests/sweep/test_operations.py`
