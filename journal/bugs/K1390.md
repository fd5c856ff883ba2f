# K1390: the old exporter dropped an upgraded metro's costs

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** It acknowledged records without their `cost_nano_usd`.

**Cause:** It ignores unknown fields, and its calls equal those of 0.9.0.

**Fix:** A page with a cost has a field that this exporter cannot decode, so it fails and acknowledges nothing.

**Test:** `tests/journal/test_usage_export.py`
