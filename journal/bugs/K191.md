# K191: Model loads exceeded the lease

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A load on the owner's Ollama, or in a process with its predecessor's ID, outlived a cut. Work also started beside another GPU's load.

**Cause:** The agent did not record the loads that it requested, nor count those of the watchdog. The watchdog knew a process by its ID alone.

**Fix:** Both kinds of load are in the shared record before they start, and the ledger counts them. A process is its ID and its start time.

**Test:** `tests/node/test_unseen_work.py` and `tests/node/test_command.py`

**Cost:** Under a budget for one GPU, a home takes no work during a load.

**Failed attempts:** None.
