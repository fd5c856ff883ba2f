# K463: A metro did not apply its catalogue to forwarded requests

**Severity:** security

**Issue:** A forwarded request is checked against the entering router's `allowed_fields`, not its owner's

**Workaround:** Give every router's file the same `allowed_fields`

**Status:** partly fixed. `allowed_fields` is still the entering router's.

**Found by:** an independent model-run test

**Symptom:** Through an entry without `[models]`, a removed model and an image for a model without that capability got 200.

**Cause:** Only the entering router read its catalogue, and a metro advertised every model that its homes claimed.

**Fix:** The owner checks the model, its capabilities and its context, and advertises only the models that it serves. `allowed_fields` is still that of the entering router.

**Test:** `tests/simulator/test_forwarded_catalogue.py`

**Expected failure:** `tests/known_issues/test_metro_settings.py`

**Cost:** If a model has `capabilities`, the owner decodes each forwarded body once more.

**Failed attempts:** None.
