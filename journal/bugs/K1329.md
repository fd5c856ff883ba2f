# K1329: Refused uploads leaked their forms

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A router grew from 87 to 1,025 MiB in 11 s.

**Cause:** The form and its parser's callbacks were a cycle, which held the unread content.

**Fix:** The handler closes the form.

**Test:** `tests/sweep/test_route_resources.py::test_route_leaves_no_charge_and_no_large_garbage`
