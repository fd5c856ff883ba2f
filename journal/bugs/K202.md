# K202: Keys ran twice when a metro joined the fleet

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A metro accepted keyed requests and then got the fleet's table. Their repeats went to other metros, and ran and were billed again.

**Cause:** Keys from before the table were looked for only until the table's first pruning, whichever metro had joined since.

**Fix:** Each journal registers in the object store before it accepts a key. The fleet's first voters also ask every registered metro, in the table or not, until that reports that its earlier claims have expired.
A metro that starts later uses the fleet's voters from its first key.

**Test:** `tests/simulator/test_keys.py::test_key_of_a_metro_outside_the_table_does_not_run_again` and `test_key_runs_once_while_metros_join`

**Failed attempts:** Asking every configured metro was rejected: pushing the file of a new metro would refuse all keyed requests until that metro
runs.
