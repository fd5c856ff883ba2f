# K402: The repeat of `key rotate` revoked later keys

**Severity:** wrong

**Issue:** The repeat of a `key rotate` in a metro that missed it revokes keys that were created up to 2 minutes after the rotation

**Workaround:** Finish a rotation before you create keys

**Status:** partly fixed. A key of the next 2 minutes can still be revoked. That is an expected failure in `tests/known_issues/test_registry_changes.py`.

**Found by:** an independent model-run test

**Symptom:** A rotation failed in one metro, a key was created, and the rotation was repeated as the command advised. The later key then got 401 for good.

**Cause:** The repeat had a new time, so it was a new rotation.

**Fix:** The advice includes `--issued-at`, the first command's time. A metro that has the rotation changes nothing, and one that lacks it spares keys that are over 2 minutes newer.
With `--key-hash` alone the command is still a new rotation: an operator who wants the other keys revoked must not be told 0 while they work.

**Test:** `tests/operations/test_repeated_rotations.py`

**Cost:** A metro that lacks the rotation still revokes a key from its next 2 minutes, which a skewed clock could have dated.

**Failed attempts:** None.
