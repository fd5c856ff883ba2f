# K526: A restored metro of format 1 followed another metro's later switch

**Status:** removed. It needed a router that serves from journal format 1.

**Found by:** an independent model-run test. The fix of [K479](K479.md) caused it.

**Symptom:** In a fleet of format 1, one metro was restored. A later `registry upgrade --metro` for another metro switched it too, so 0.6.0 could not start there again.

**Cause:** A metro of format 1 gave an empty answer to the query for its format. That counts as a lost reply, so the restored metro kept asking.

**Fix:** The answer has one byte. A metro whose routers are all of an earlier release is asked until one is upgraded.

**Cost:** None.

**Failed attempts:** None.
