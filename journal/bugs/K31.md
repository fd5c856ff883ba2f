# K31: The watchdog withholds capacity that the lease allows

**Issue:** After a partial power cut, your own engine stays suspended until the budget covers its old work

**Workaround:** Restart it, and configure a gauge

**Status:** partly fixed

**Rank:** 2

**Found by:** the project's records

**Symptom:** An engine that is suspended in a partial cut stays idle until the cut ends.

**Cause:** A continued engine computes its old work until it reads the cancels, so the lease must cover all of it.

**Fix:** A managed engine is restarted after 60 s if the lease covers one slot, and another engine's abandoned work is suspended for that ([K294](K294.md)). Still open: the owner's engine waits for the old budget, also behind another engine's abandoned work if it has some itself; and an engine that needs over 0.1 s for a cancel can be killed.

A stopped process can only be continued or killed. Continuing it runs its old work above the lease. Killing the owner's engine is possible, but was rejected: that engine has done nothing wrong, and the node cannot start it again.

**Test:** `tests/node/test_unseen_work.py`; the open part is in `tests/node/test_watchdog.py::test_owners_engine_returns_under_a_lasting_partial_cut`.

**Cost:** A model load.

**Failed attempts:** The prototype of [K404](K404.md) killed an owner's engine. Its service manager then chooses the time of the load, which ran outside the lease. Since continuing it exceeds the lease too, no fix is possible that keeps the lease. Nor can a longer allowance for a cancel help: an engine is killed only if it still computed when the lease ended.
