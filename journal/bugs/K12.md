# K12: A key ran again after its bucket was corrupt

**Status:** fixed for a corrupt bucket.

**Found by:** the project's records.

**Symptom:** A repeat ran and was billed a second time.

**Cause:** A corrupt bucket was read as an empty one.

**Fix:** Every key of a corrupt bucket gets 503 until all batches up to the bucket's revision have expired. The next lookup then deletes the
bucket. No batch overwrites it meanwhile.

**Test:** `tests/journal/test_claims.py`.

**Cost:** One key in 32,768 is refused for up to the retention.

**Failed attempts:** None.
