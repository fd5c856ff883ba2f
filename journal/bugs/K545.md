# K545: Beside a router of 0.7.0, a forwarded repeat of a finished background response reports `in_progress`

**Status:** removed. Routers of different releases no longer call each other.

**Found by:** an independent model-run test

**Symptom:** In one rolling upgrade, three keyed repeats reported `in_progress` for a response that had ended. Each was forwarded to a metro that still had a router of 0.7.0.

**Cause:** The fix of [K382](K382.md) needs both routers: an owner of 0.7.0 does not send `has_outcome`, and an entering router of 0.7.0 ignores it.

**Fix:** None. It ends with the upgrade, and a fetch by ID has the outcome.
