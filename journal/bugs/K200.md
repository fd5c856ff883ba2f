# K200: Flex work kept the power that another GPU needed

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Interactive requests got 429 from a home that ran only flex work.

**Cause:** Other GPUs' flex work counted as fixed draw.

**Fix:** For interactive work it counts as spare, and the grant preempts it. The call starts once the flex call has closed.

**Test:** `tests/node/test_unseen_work.py`

**Cost:** A flex prefill that no gauge shows still counts as fixed, until its first token.

**Failed attempts:** None.
