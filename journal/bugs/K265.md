# K265: A metro of release 0.7.0 was shown as settled although it stored responses

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** [K203](K203.md)'s fix was incomplete.

**Cause:** A missing field was read as "no requests".

**Fix:** Such a metro is shown as `needs an upgrade`.

**Test:** None. Its test was deleted when support for routers of 0.7.0 ended.

**Cost:** None measured.

**Failed attempts:** None.
