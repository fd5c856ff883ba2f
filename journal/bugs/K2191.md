# K2191: A metro that could not store a claim granted keyed calls early

**Status:** fixed

**Rank:** 3

**Found by:** a model-run reading of the records of `scripts/check-promises`

**Symptom:** One keyed call started two generations, one after the other: in a metro whose journal had just been recovered, and then in the next metro.

**Cause:** The key looked new to one replica, although the table of claims was not rebuilt yet and refused every write.

**Fix:** A grant precedes its commit only while that table is complete. A commit that fails for another reason is part of [K1607](K1607.md).

**Test:** `tests/simulator/test_key_voters.py::test_metro_without_a_table_of_claims_starts_no_generation`
