# K980: A large fleet that started at once refused nearly every keyed request

**Severity:** availability

**Status:** fixed

**Found by:** a run of `scenarios/fleet.toml` on 253 machines.

**Symptom:** 99% of keyed requests got 503 `metro_unavailable`, and would have for 26 hours.

**Cause:** Each metro's arrival adds a set of voters. A metro that lost the compare-and-swap on `claims/homes` neither followed the new value nor remembered which version it had settled.
Once keys existed, the first set of three metros stayed in force, and had to vote on every key.

**Fix:** `TableState.settled_version`. See [time-breakdown.md](../time-breakdown.md#the-first-run-refused-every-key).

**Test:** `test_homes_that_no_key_used_are_dropped_although_settlements_were_delayed`
