# K951: A spike can overload the journal until it ends

**Severity:** availability

**Issue:** In two of five spikes to three times the peak load, commits took seconds, and most requests got 429 or 503 until a second after the spike

**Workaround:** Retry

**Status:** open

**Found by:** `scripts/peak-benchmark spike` at full size

**Symptom:** From the spike's second or third second, 70 to 95% of the streams were refused, against at most 36% in the other runs. The three replicas took 3 to 5 cores, although fewer requests were admitted than at the peak load.

**Cause:** Unknown. Both runs had more stolen CPU time than the others, and early refusals. Admission limits creations, but not the work that follows a refusal: lookups of keys, repeats, and copies of slow batches. That work is the suspect.

**Test:** None. The simulator's journal uses no CPU time.

**Failed attempts:** Four threads for etcd instead of two. Admission's former lag target of 150 ms collapsed too, on more crowded cores.
