# K1504: One large prompt stalled the journal for as long as its links lost packets

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of 0.9.0

**Symptom:** Three sites were 30 ms apart, and their links lost 3% of the packets. After one flex request of 800 KB, 85 of another tenant's 140 streams got 503 in 70 s.

**Cause:** A write's timeouts assume 4 MB/s. On a slower link, the router sent the whole value to each member, and then started again. Each copy became a Raft entry, ahead of the heartbeats.

**Fix:** A batch with a value of over 128 KiB gets no second copy while its member reports a leader in the same term, for up to 20 s. The same test then had 1 refused stream of 140, and the large request was accepted.

**Test:** `tests/journal/test_etcd_client.py::test_large_write_is_repeated_only_after_a_change_of_leader`

**Cost:** If its member falls silent, a large write moves to the next one 0.5 s later than before. The one copy still delays other commits while it is replicated.
