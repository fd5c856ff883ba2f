# K1382: the exporter's token opened every metro

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A router that the exporter called could read and acknowledge another metro's usage.

**Cause:** The signer list had only the tokens that sign, so commands sent the others themselves.

**Fix:** It has every token, so every command sends a substitute that opens one metro.

**Test:** `tests/operations/test_fleet_file.py`
