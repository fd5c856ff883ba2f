# K509: A restart and a restore erased a `store: false` text early

**Severity:** wrong

**Issue:** After a restore, erased `store: false` text is served if the router that recorded its delivery is down, runs 0.7.0, has lost that record, or has 100,000 later ones. Expired outcomes return too. Text from a router's last minute before its exit is served until 60 s after its start

**Workaround:** Start the old routers first, or delete such responses

**Status:** partly fixed. The texts of a router's last minute are now erased late. That is an expected failure in `tests/known_issues/test_restored_text.py`.

**Found by:** an independent model-run test. The fix of [K478](K478.md) caused it, and had recorded it as a cost. It was never released.

**Symptom:** A keyed repeat got 410 `request_deleted` 8 s after the delivery, although the backup had the text. A client that loses a reply in its router's crash needs that repeat.

**Cause:** Only memory showed which deliveries were under 60 s old, so a new process took all as due.

**Fix:** The log records when an entry becomes due. After a restart, the others get another 60 s.

**Test:** `tests/simulator/test_restored_texts.py::test_restore_leaves_a_delivered_text_its_minute`

**Cost:** Each delivery is written twice. After a restore, the texts of a router's last minute before its exit are served until 60 s after its start.

**Failed attempts:** None.
