# K768: Three failures on busy cores are unexplained

**Severity:** checks

**Issue:** Each was seen once on busy cores: a 503 `journal_unavailable` in `test_deploy.py`, a 503 `metro_unavailable` for a keyed call in `test_fleet_upgrade.py`, and an entry's journal that stayed unavailable after `bootstrap` in `test_generated_fleet.py`

**Status:** open

**Found by:** runs of the test suite beside other work. Their logs were lost, and none repeated.

**Cause:** Unknown. The third may have been a port collision: generated fleets could take ports that another test had reserved, which is fixed.
The first ran on SQLite, where any commit or wait for the lock of over 1 s gives that 503, so a stall of the shared disk would explain it. Nine more runs, three at a time on two cores, passed.

**Failed attempts:** The second did not repeat in nine runs, three at a time on two cores, nor in one without the SDK's retries. The old fleet had settled before its first key, so that is not the cause.
One candidate remains untested: after a dial has timed out, a voter counts as down for 2 s, which outlasts the SDK's retries.
