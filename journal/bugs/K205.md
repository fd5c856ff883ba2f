# K205: A new metro's seed replaced the fleet's table

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** An operator's first table and a seed both had version 1, so a hash chose between them, and a fixed tenant was released.

**Cause:** A routing's ID began with its version.

**Fix:** A seed's ID begins with 0. Its stored version stays 1, so routers of 0.7.0 decode it.

**Test:** None. Its test was deleted when idempotency keys and the forwarding table were redesigned.

**Cost:** None measured.

**Failed attempts:** None.
