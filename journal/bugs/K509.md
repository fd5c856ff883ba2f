# K509: A restart and a restore erased a `store: false` text early

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K478](K478.md) caused it, and had recorded it as a cost. It was never released.

**Symptom:** A keyed repeat got 410 `request_deleted` 8 s after the delivery, although the backup had the text. A client that loses a reply in its router's crash needs that repeat.

**Cause:** Only memory showed which deliveries were under 60 s old, so a new process took all as due.

**Fix:** The log of deliveries is gone. A restore drops all `store: false` text at once, as the documentation now says ([K478](K478.md)), so none is served late.

**Test:** `tests/simulator/test_restores.py::test_restore_returns_no_unstored_text`

**Cost:** See K478.

**Failed attempts:** None.
