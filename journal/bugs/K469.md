# K469: A burst of turns got 429 on an idle fleet

**Rank:** 3

**Issue:** A tenant that continues over 30 stored conversations at once through one router can get 429

**Workaround:** Retry, or use flex

**Status:** partly fixed. A burst of interactive turns beyond about 500 reads a second from a metro 60 ms away still gets 429. Of 96 simultaneous ninth turns, all are accepted while the conversation has its copy (two reads each), and 32 after the copy has expired.

**Found by:** an independent model-run test. The fixes of [K352](K352.md) and [K379](K379.md) caused it.

**Symptom:** Of 170 simultaneous ninth turns, 8 were accepted through an entry, and about 60 in the owning metro, also as flex work. Release 0.7.0 accepted all.

**Cause:** Read slots went in order of arrival, so first reads used up the 0.5 s and were wasted. Flex requests had the same limit.

**Fix:** Slots go to the request with the earliest timeout, and a flex request may wait 10 s.

**Test:** `tests/api/test_histories.py::test_burst_of_turns_is_read_in_order`. The open part is in `tests/api/test_histories.py::test_burst_of_interactive_turns_from_a_distant_metro_is_accepted`.

**Cost:** A flex turn's acknowledgement or refusal can take 10 s.

**Failed attempts:** With 128 slots, all 96 turns were accepted. But one tenant then had 128 reads of outputs of 4 MB in progress, which undoes K352, because a size is known only after the read.
