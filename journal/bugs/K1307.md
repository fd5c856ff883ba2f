# K1307: A short absence of the only large home truncated prompts

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** 76 of 200 lines were answered from their last 1,500 tokens.

**Cause:** `truncation: "auto"` took the context from the linked homes.

**Fix:** It also counts the absent homes of [K1306](K1306.md).

**Test:** `tests/simulator/test_contexts.py::test_absence_of_the_only_large_home_neither_refuses_nor_truncates_for_good`
