# K183: One flex batch filled the journal for every tenant

**Status:** partly fixed. The outputs of requests that are already running can still fill a small journal.
That is an expected failure in `tests/known_issues/test_partial_fixes.py`.

**Found by:** an independent model-run test.

**Symptom:** A thousand small flex requests with long answers took the journal beyond its quota, and another tenant got 503.

**Cause:** The share was checked only at admission, when the outputs did not exist yet.

**Fix:** A tenant's queued flex work waits while its outcomes exceed its share. Its prompts do not count there, because only running them
frees them. Outputs that are already being generated are not reserved: they can exceed the share by up to 4 MiB for each slot that the
tenant holds.

**Test:** `tests/simulator/test_journal_shares.py`.

**Cost:** Flex work that waits past its deadline for space fails with `no_capacity`.

**Failed attempts:** None.
