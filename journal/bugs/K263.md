# K263: `forwarding set --metro` dropped a live metro from the table

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A regression of [K215](K215.md)'s fix, never released. A key of that metro then ran twice.

**Cause:** The metros that `--metro` had selected were taken for the whole admin file.

**Fix:** A metro is dropped only by a command without `--metro`.

**Test:** `tests/metros/test_one_url.py::test_metro_is_not_settled_while_it_stores_requests_or_has_fixed_tenants`

**Cost:** None measured.

**Failed attempts:** None.
