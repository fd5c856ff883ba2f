# K1070: After all replicas start together, one can wait 5 s longer

**Rank:** 3

**Status:** fixed

**Found by:** `scripts/soak`

**Symptom:** A replica's etcd takes 6.7 s to answer after its start, instead of 1.4 s. That happened in all three runs with 100 to 250 MB. With one such replica the metro served after about 9 s, and with two after 11.9 and 13.6 s.

**Cause:** Not confirmed. etcd answers only once it has applied a proposal that it made after starting, and repeats a lost one after about 5 s.
The first two replicas compare their data and then restart etcd within 0.1 s of each other, so a proposal can go to a leader that is just stopping.

**Test:** `tests/journal/replicas/test_restart.py::test_replicas_that_start_together_restart_no_etcd`

**Fix:** With TLS, etcd no longer restarts after the comparison ([K1970](K1970.md)).
