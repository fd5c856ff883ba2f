# K204: The forwarding table was not replicated with the registry

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A metro that missed the first table never got it, and ran a tenant that was fixed to another metro.

**Cause:** Only routers that had a table, and traffic, exchanged tables.

**Fix:** The table is an entry of the registry log, which every router follows.

**Test:** `tests/simulator/test_metro_changes.py::test_table_reaches_a_metro_that_forwards_nothing`

**Cost:** None measured.

**Failed attempts:** None.
