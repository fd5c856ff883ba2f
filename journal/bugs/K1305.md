# K1305: One tenant's uploads filled the journal's disk

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** After five refused uploads, another tenant's chats got 503 for good.

**Cause:** The limit was checked after the whole upload was stored. The embedded store left 16 MiB where the journal needs 64, and its file never shrank.

**Fix:** An upload reserves its size before its first part, and erases its parts after a refusal. A delete erases a file before it returns. Files and conversations leave 1 GiB or 40% of the disk, and a new store's file shrinks.

**Test:** `tests/batches/test_progress.py::test_concurrent_and_refused_uploads_stay_within_the_limit` and `tests/objects/test_sqlite_objects.py`

**Cost:** Three to six more calls of the store for each upload. A file that release 0.9.0 has created reuses its free pages, but does not shrink.
