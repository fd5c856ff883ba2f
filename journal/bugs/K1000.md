# K1000: One failure of the tokenizer's process lowered all later bills and pay

**Status:** fixed

**Found by:** an independent model-run review

**Symptom:** After the worker was killed with a job in its queue, or its file was briefly absent, the router billed every priced request and paid every home by a count of words. That lasted until a restart, a change of the catalogue or a call of `input_tokens`.

**Cause:** A failed tokenizer was never tried again. That rule was written for audits, before a price depended on the count.

**Fix:** One job tries it again every 5 s, and a success ends the failure.

**Test:** `tests/router/test_recounts.py::test_recounts_resume_after_the_worker_was_killed`
