# K102: A resume without `attempt` spliced two attempts

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A first reader that arrived while the request was offered to other routers got events of the lost attempt, and its resume continued in
the next.

**Cause:** Whether a client had seen the attempt was copied when the link closed, and the attempt went on relaying.

**Fix:** A lost attempt relays nothing more, so that fact is final when the abandonment commits. A reader is also no longer told of a next attempt
that is not committed.

**Test:** `tests/simulator/test_cursors.py::test_resume_without_an_attempt_never_joins_two_attempts`, which is seeded. It drives the service below
both APIs.

**Cost:** None measured.

**Failed attempts:** None.
