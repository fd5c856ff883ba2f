# K1007: A home's calls for its earnings blocked its routers

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run review

**Symptom:** A home that keeps asking for its earnings makes each router merge the ledger every 30 s. With 1,200 busy GPUs, a step of that merge blocked a router for 89 to 114 ms.

**Cause:** A merge decoded and encoded a whole hour at once, and yielded only after 200 rows.

**Fix:** An hour's rows stay encoded, and a merge changes 20 of them in a step. The longest step took 16 to 28 ms. The stored format is the same.

**Cost:** Such a merge still takes 0.6 s of CPU time, which is 2% of a router's core.

**Test:** `tests/ledger/test_ledger_store.py::test_merge_decodes_few_rows_in_one_iteration_of_the_loop`
