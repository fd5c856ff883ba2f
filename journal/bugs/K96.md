# K96: One damaged SQLite page ended every router

**Status:** partly fixed

**Rank:** 2

**Issue:** An SQLite journal stays down if its table and both of its indexes are damaged

**Workaround:** Restore a backup

**Found by:** an independent model-run test.

**Symptom:** When the outcomes of a zeroed page were due to expire, each router exited, again after each restart.

**Cause:** The store converted only `OperationalError`, and SQLite cannot delete the rows of a damaged page.

**Fix:** `store/sqlite/repair.py`. The store that meets the damage copies every readable row into a new table in one transaction, gives
the others an empty value, and vacuums. Those are then ordinary corrupt values. Each transaction of the failed batch is repeated alone, so
the damage does not fail its neighbours. Damage to both the table and its index, or to the schema, still needs a restore.

**Test:** `tests/journal/test_sqlite_faults.py`, and the expected failure in `tests/journal/test_sqlite_faults.py`

**Cost:** The journal takes no writes during the rebuild, which needs disk for two more copies.

**Failed attempts:** A prototype also collected the keys from every intact page, without following the trees. In 300 runs, 64, 256 or 1,024 KiB of a journal of 16 MiB were zeroed. The present rebuild handled 85, and the prototype found every key in 50 more.
In the other 165 it lacked up to 903 of 20,000 keys, and it cannot tell those runs from the 50. Nothing then says which keys existed, so a journal that served its remaining pages could run a finished request again, or call an acknowledged one unknown.
That is the loss of the only copy, as in [K8](K8.md), and a restore makes it explicit.
