# K1070: After all replicas start together, one can wait 5 s longer

**Rank:** 3

**Issue:** After a kill of all replicas, the metro can take up to 14 s to serve again, against a goal of 10 s

**Status:** open

**Found by:** `scripts/soak`

**Symptom:** A replica's etcd takes 6.7 s to answer after its start, instead of 1.4 s. That happened in all three runs with 100 to 250 MB. With one such replica the metro served after about 9 s, and with two after 11.9 and 13.6 s.

**Cause:** Not confirmed. etcd answers only once it has applied a proposal that it made after starting, and repeats a lost one after about 5 s.
The first two replicas compare their data and then restart etcd within 0.1 s of each other, so a proposal can go to a leader that is just stopping.

**Test:** None. It is a race between real etcd processes with large databases.

**Failed attempts:** None. Restarting one replica at a time would add 1.5 s to every such start.
