# K261: An error ended the journal client's background loops for good

**Status:** fixed.

**Found by:** a model's reading of the code, in an independent test. No real trigger was seen.

**Symptom:** A router would stop choosing members, or stop being a witness while it still reported itself durable.

**Cause:** The tasks were started once, and an exception was only logged.

**Fix:** `etcd/store.py` restarts them after 1 s. The witness's loops end and restart together.

**Test:** `tests/journal/test_background_loops.py`.

**Cost:** None.

**Failed attempts:** None.
