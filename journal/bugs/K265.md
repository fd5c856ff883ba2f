# K265: A metro of release 0.7.0 was shown as settled although it stored responses

**Status:** removed

**Found by:** an independent model-run test

**Symptom:** [K203](K203.md)'s fix was incomplete.

**Cause:** A missing field was read as "no requests".

**Fix:** Routers of 0.7.0 are no longer supported beside later ones.

**Test:** None. The bug needed such a router.

**Cost:** None measured.

**Failed attempts:** None.
