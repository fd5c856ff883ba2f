# K26: With fsyncs of 1.1 s, no accepted request completed

**Status:** fixed

**Found by:** the project's records, and an independent model-run test

**Symptom:** Every call, heartbeats too, was given up after 1 s although it committed. No write was ever known to have succeeded.

**Cause:** One fixed timeout, and retries that wait for a successful heartbeat.

**Fix:** After a heartbeat has timed out, the next waits for 16 s. Other calls, and their wait in the queue, get three times the
latency of the latest heartbeat, and 1 s again once one fails. Both stores and the simulator use this `AnswerTimeout`. The sweep showed two more
causes. A node rejected a moved request's grant that had waited for a slow commit, again and again; it now admits it afresh, for up to 35 s. And a
scan of the records made 24 reads in turn; after two slow ones it reads the rest as one range.

**Test:** `tests/simulator/test_slow_journal.py` sweeps the latency from 2 ms to 5 s, for one router and for all, with and without a router's death.
`tests/journal/test_etcd_client.py::test_replies_that_are_always_late_count_once_a_heartbeat_has_seen_one` covers the etcd client.

**Cost:** When a slow journal stops altogether, a read can wait up to 16 s for its 503. From about 1 s a commit, new calls, fetches among them, are
still refused, because the registry is not known to be current. A journal whose commits take over 16 s counts as down.

**Failed attempts:** Doubling the heartbeat's timeout passed in the simulator, but on real etcd one router needed 20 s to get its first answer.
Raising only the node's time for a late grant left the rejections, whose cause was the reservation's own deadline.
