# K1004: A tenant's change without an effect called every metro at no cost

**Status:** fixed

**Found by:** an independent model-run review

**Symptom:** None was observed. Archiving a project again, or updating a key with an empty body, appends nothing and so uses no change budget. Each such call still made a call to every metro.

**Cause:** Only usage queries were charged for those calls.

**Fix:** Changes are charged to the tenant's budget for queries in the same way.

**Test:** `tests/router/test_admission.py::test_change_without_an_effect_is_charged_for_its_call_to_each_metro`
