# K1322: A batch's idempotency key applied to one metro

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** The same `Idempotency-Key` created a second batch if its input file had been uploaded to another metro.

**Cause:** The claim is stored in the input file's metro, and no other metro was asked.

**Fix:** Every router may list the whole object store. So a creation looks for other metros' claims before and after it writes its own, even if those metros are down.
Of two simultaneous creations, both can get 422. A renamed metro's claims are not found, because they are below its first name.

**Cost:** A keyed creation has two listings for each other metro.

**Test:** `tests/batches/test_progress.py::test_key_creates_one_batch_in_the_fleet`
