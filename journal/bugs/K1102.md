# K1102: A refused keyed turn was billed when its conversation was deleted

**Status:** fixed, before any release

**Found by:** two independent model-run tests

**Symptom:** A turn got 404 or 503 without an ID, and its prompt was billed as `request_cancelled`.

**Cause:** The conversation erased the running request with an ordinary delete, which is billed because its caller must have the ID.

**Fix:** A conversation's delete bills a running turn only if a receipt shows that a client had it.

**Test:** `test_delete_does_not_bill_a_running_turn_that_was_refused`
