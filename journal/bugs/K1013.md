# K1013: Chains of stored responses can double the journal's size

**Rank:** 3

**Issue:** If all of 300 requests/s continue stored responses, the journal has about 600 MB instead of under 300 MB

**Workaround:** Give replicas memory for that

**Status:** open

**Found by:** `scripts/archive-benchmark --full-filter stored:570`

**Why it remains:** Each chain's copy stays for ten minutes, and spares its next turn a second round of reads from the archive. Each router's copies are limited to 128 MiB.

**Test:** `tests/simulator/test_chain_copies.py::test_idle_chain_leaves_the_journal_with_its_outcomes`

**Failed attempts:** Dropping copies after a minute met the size, but [made one turn in 18 late](../stored-conversations.md#the-copies-share-of-the-journal).
