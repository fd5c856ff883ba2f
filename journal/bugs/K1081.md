# K1081: `registry restore` repeats its message

**Severity:** minor

**Issue:** `registry restore` prints its message once for each router

**Workaround:**

**Status:** open

**Found by:** a model-run check of the operator's manual. No test shows it.

**Failed attempts:** None.
