# K1328: Small turns on a stored item of nested arrays made a router refuse everyone

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** 145 of another tenant's 146 streams were refused or late.

**Cause:** Each turn decoded 0.9 MB of arrays, was charged by its bytes, and had passed the budget's only check.

**Fix:** An item is stored without the structure that no turn reads. A call is charged its measured time, and checks the budget before it decodes a history. See [measured-costs.md](../measured-costs.md).

**Test:** `tests/api/test_metering.py::test_item_is_stored_without_structure_that_no_turn_reads` and `test_burst_stops_at_the_budget_but_one_call_finishes`

**Cost:** A listed item has `[]` or `{}` in place of such structure, and at most 64 annotations in a part.
