# K1322: A batch's idempotency key applies to one metro

**Status:** open

**Rank:** 3

**Issue:** The same `Idempotency-Key` creates a second batch if its input file was uploaded to another metro

**Workaround:** Upload the file once, and retry only the creation

**Found by:** an independent model-run test of release 0.9.0

**Cause:** The claim is stored in the input file's metro, and the key's voters are not asked. They decide only between requests.

**Test:** `tests/batches/test_progress.py::test_key_creates_one_batch_in_the_fleet`

**Failed attempts:** None was built.
