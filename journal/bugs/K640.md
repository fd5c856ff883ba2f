# K640: A key can run again if its request and every copy of its claim are lost

**Rank:** 2

**Issue:** An `Idempotency-Key` runs again if its request and every copy of its claim are lost

**Workaround:** Run three or more metros

**Status:** partly fixed

**Found by:** the design's review

**Symptom:** In one metro, it needs the loss of a journal within about 2 s of the request's end, or during an outage of the object store.
In model-run loads on five metros with random faults, 2 of 716, 12 of 720 and 1 of 701 keys ran again. In the last, three metros lost their journals within 22 s, and the metro that had run the request was then declared lost.
The second declared three of the five lost, after a fourth had lost its journal. The four keys that were examined had no voter in the fifth metro.

**Cause:** A fleet of one metro has one copy of a claim until the archive has the request. In a larger fleet, a voter never regained the claims of its last ten minutes after it had lost its journal, so each such loss removed a copy for good.

**Fix:** A recovered voter [fetches those claims](../idempotency-votes.md#a-voter-catches-up) from the other metros' logs. The load of the second run was then clean, as were three new seeds with 2,126 keys. Their faults depend on timing.

**Cost:** For two hours after a recovery, each other metro reads its own log once more, and the voter reads each of its keys once more. The job `claim_copies` is overdue meanwhile if another metro is down, or runs release 0.9.0.

**Why no complete fix exists:** If nothing that survives knows of the key, its repeat equals a first call. Writing each claim to the object store before the acknowledgement would make every keyed
request depend on that store. The first request's usage is lost with it, so the key is still billed once.
In the expected failure the store is down at the first call, so only a refusal of every keyed request during its outages would pass. That would trade a rare second run for a certain outage.
The same holds once a request's metro and its voters are all declared lost, or a voter loses its journal after that metro is lost. A new key with those voters cannot be told from a repeat, so it would have to get 503 for 26 hours.

**Test:** `tests/simulator/test_key_voters.py::test_voters_that_have_lost_their_journals_catch_up`. The expected failures are beside it, and in `tests/simulator/test_recovery_limits.py`.

**Failed attempts:** The catch-up leaves both expected failures as they were.
