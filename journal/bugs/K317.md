# K317: An entry that was damaged on every replica failed every read that included it

**Status:** fixed.

**Found by:** a model's reading of the code, confirmed with mock members.

**Symptom:** A scan or a heartbeat that read such an entry got 503 until a supervisor's next periodic check, which is 30 s away or 100 times its duration. A sole replica is the likely case.

**Cause:** `EtcdStore._send_batch` refused each damaged entry, also when no intact copy could exist.

**Fix:** If every replica has returned the same damaged entry, it is returned as an undecodable value, as with SQLite. While a replica is down or unknown to the router, the read still fails, because that one may have the intact copy.

The same reading suspected that a transaction is repeated after it was applied. It is, but `Store.transact` allows that for any retry. Only two transactions both write and read: a heartbeat, which is idempotent, and an expiry, whose conflict ends the pass.

**Test:** `tests/journal/test_etcd_client.py`.

**Cost:** None.

**Failed attempts:** None.
