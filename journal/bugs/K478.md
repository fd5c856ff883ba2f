# K478: A restore served erased `store: false` text again

**Severity:** wrong

**Issue:** After a restore, erased `store: false` text is served if the router that recorded its delivery is down, runs 0.7.0, has lost that record, or has 100,000 later ones. Expired outcomes return too. Text from a router's last minute before its exit is served until 60 s after its start

**Workaround:** Start the old routers first, or delete such responses

**Status:** partly fixed

**Found by:** an independent model-run test

**Symptom:** A fetch gave 410, and 200 after a restore. Text that was delivered after the backup stayed until its next fetch or its expiry.

**Cause:** The receipt and the expiry key were only in the journal, whose time a restore also moves back. Only deletes were logged outside it ([K91](K91.md)).

**Fix:** `journal/delivery_log.py`. The router that records a complete receipt adds it to a third log, which evicts no delete, and syncs that once a second.
After a restore it deletes each logged text, no earlier than 60 s after its delivery. Until then it withholds those that are due, and other routers ask it.

What remains: a delivery is in one router's log. The text returns if that router is down, has lost its `witness_directory`, runs 0.7.0, exited before
the sync, or has logged 100,000 later deliveries, which takes 28 minutes at 60 a second. Outcomes in format 1 are not covered. By reasoning, outcomes that have
expired since the backup also return, for the rest of their retention in journal time.

**Test:** `tests/simulator/test_restored_texts.py`; the open part in `tests/known_issues/test_restored_text.py`

**Cost:** A router holds up to 100,000 deliveries in memory and in a file. For a minute after a restore, a fetch asks each router with a recent delivery,
and gets 503 while one that has a session does not answer. See also [K509](K509.md).

**Failed attempts:** By reasoning only. Copies at the other routers would multiply each log's rate by their number, and so shorten the time that it covers.
Erasing every restored `store: false` text would lose answers that nobody has received.
