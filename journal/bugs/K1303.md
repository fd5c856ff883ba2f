# K1303: A reversed period gave an empty report

**Status:** fixed

**Rank:** 3

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** `usage totals` with `--from` after `--to` exited 0.

**Cause:** The two were not compared.

**Fix:** It is a usage error.

**Test:** `tests/billing/test_usage.py::test_report_refuses_a_reversed_period`
