# K2192: The loss of a journal lost its open bills

**Status:** partly fixed

**Rank:** 2

**Issue:** After the loss of a journal, an answer that had been unread for over about eight minutes of traffic is free, and may have no usage record

**Found by:** `scripts/check-promises archive`, seed 31

**Symptom:** A stream's router was killed with its receipt, and 50 s later all replicas lost their disks. Two later fetches returned the text from the archive, and no usage was exported.

**Cause:** A bill waits in the journal for a delivery, or for 30 s after a closed stream. A recovery dropped every such bill, and a delivery without a bill is free.

**Fix:** The log has each change of a bill. A recovery reads its last 256 entries, and writes the bills that were still open to the new journal.

**Why it remains:** A bill can stay open for a day, which is 40,000 entries. Archived outcomes give 503 until the recovery ends, so it cannot read them all. A scan in the background would have to keep the deliveries that arrive meanwhile.

**Failed attempts:** A prototype moved every stored answer's bill to the archive's closed bills after four minutes, which is within the scan. In a simulation of 500 requests, an answer that was fetched 20 minutes after its stream and a journal's loss was billed 240 tokens instead of 90.
But each late delivery then wrote its own adjustment, and 14 of the archiver's random histories failed with up to three for one request. Release 0.9.0 promised one, and an export that drops repeats by ID ([K20](K20.md)) would lose the others. It also wrote an object for each unread answer: 81 beside 455 log entries, or 60 a second at a metro's peak if a fifth of the streams are closed. It was not kept.
A longer scan was measured on generated entries of 600 requests: 256 took 0.25 s of CPU time. A day's would take 41 s and read 1.7 GB.

**Test:** `tests/simulator/test_recovered_bills.py`
