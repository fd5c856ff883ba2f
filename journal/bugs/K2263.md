# K2263: A chain of 2,000 turns was refused once its copy was gone

**Status:** fixed

**Rank:** 2

**Found by:** a measurement of the first token on real processes

**Symptom:** Each try got 429 after 8 s. A chain of 1,100 turns continued.

**Cause:** One call of a tenant is exempt from the CPU debt of its own steps, from its first check of the budget. A small body has no check before its reads, whose cost then refused it before it wrote the copy.

**Fix:** A call checks the budget when it begins to rebuild a history. The run with 2,000 turns has not been repeated.

**Test:** `tests/simulator/test_conversation_jobs.py::test_chain_whose_reads_exceed_the_cpu_budget_continues`
