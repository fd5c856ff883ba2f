# K1005: A new coordinator lost the use that the first holders had reported to it

**Status:** fixed

**Found by:** `scripts/limits-benchmark restart`

**Symptom:** A restart of the coordinator admitted up to 112% of a limit.

**Cause:** Holders change coordinators one by one. The new one took the larger of its own count and the old one's, although each had use that the other lacked.

**Fix:** In its first 5 s, it adds its own reports to the old one's count. Limits per minute and on spending now reach 100 to 104%. A rate per second is unchanged, at 106 to 110%.

**Test:** `tests/router/test_lease_handover.py`
