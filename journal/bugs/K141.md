# K141: A completed answer became an empty message

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A turn that referred to a running answer was stored as a snapshot, and every later turn got that answer as an empty message.

**Cause:** The snapshot stored the placeholder under the answer's ID, and a copy takes precedence over the response.

**Fix:** A snapshot keeps the reference to an unfinished answer, and names its response as a source. That response ends after the snapshot's creation,
so it is retained long enough. Snapshots that 0.7.0 stored keep their placeholder until they expire.

**Test:** `tests/api/test_histories.py::test_answer_that_was_still_running_is_not_copied`

**Cost:** None measured.

**Failed attempts:** None.
