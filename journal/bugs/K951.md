# K951: A spike could overload the journal until it ended

**Status:** fixed

**Found by:** `scripts/peak-benchmark spike` at full size

**Symptom:** In two of five spikes to three times the peak load, commits took seconds, and 70 to 95% of the streams were refused until after the spike. The three replicas took 3 to 5 cores, although fewer requests were admitted than at the peak load.

**Cause:** A follower that lacked CPU time applied its entries late. Each batch's confirmation then polled it separately, from 4 ms apart, and soon polled the other follower too. The leader still committed quickly, so new batches kept adding polls.
A call costs etcd about 1 ms, so the followers fell further behind. Three routers made up to 2,850 such calls a second, for 165 batches. Late stale reads of keys also went to all three replicas, one call for each key.

**Fix:** Each router polls a lagging replica for one confirmation at a time, at most 50 ms apart, and the others wait for the revision that it finds. Stale reads that arrive during a call share the next. [peak-faults.md](../peak-faults.md#the-journal-in-a-spike) has the runs.

**Test:** `tests/journal/test_etcd_client.py::test_lagging_member_gets_few_polls_however_many_batches_wait`

**Failed attempts:** Four threads for etcd instead of two. A lower lag target for admission. The shared stale reads alone.
