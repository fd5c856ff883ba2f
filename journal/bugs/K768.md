# K768: Some failures on busy cores are unexplained

**Rank:** 3

**Issue:** Three tests each got one unexplained 503 on busy cores

**Details:** Each was seen once on busy cores: a 503 in `test_deploy.py`, in `test_fleet_upgrade.py` and in `test_generated_fleet.py`.

**Status:** open

**Found by:** runs of the test suite beside other work. Their logs were lost, and none repeated.

**Cause:** Unknown. The 503 in `test_generated_fleet.py` may have been a port collision, which is fixed.
`test_deploy.py` ran on SQLite, where any commit or wait for the lock of over 1 s gives that 503, so a stall of the shared disk would explain it.
In `test_fleet_upgrade.py` the old fleet had settled before its first key. One candidate is untested: after a dial has timed out, a voter counts as down for 2 s, which outlasts the SDK's retries.
An SQLite journal that once did not resume after its disk had filled was probably [K970](K970.md). It resumed in 108 further runs, but those left its object store with a log that had no room for a checkpoint.
`test_full_journal_refuses_requests_until_outcomes_expire` also failed once. In 8 runs on saturated cores it passed: service resumed at 11.8 to 16.7 s, and its last request is at 19.5 s.
That time is the sum of the retention and of four jittered maintenance intervals, so a slow run could exceed it.
Five vLLM failures of the same run are explained in [K920](K920.md).
The feeder's fault test and one overload test each also failed once under load, without a log. The first was probably [K27](K27.md).

**Failed attempts:** Reruns on saturated cores passed: 9 of `test_deploy.py`, 9 of `test_fleet_upgrade.py`, 2 of `test_generated_fleet.py`.
