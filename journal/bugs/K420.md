# K420: A flipped bit in a router's revocation file banned another home

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K166](K166.md) caused it.

**Symptom:** One bit of a revoked home's name flipped in `revocations-ID.db`. After the router's restart, the home with the resulting name was revoked in every metro, permanently.

**Cause:** SQLite does not verify its pages, and neither this file nor the erasure files had checksums. A damaged column name also counted as a temporary error, so every later write failed.

**Fix:** Each row has a CRC-32. A row that fails it is skipped and logged, and the others apply. A file with a damaged schema is replaced. A file without checksums gets them when it is first read.

**Test:** None. The [registry log](../registry-log.md) has replaced the mechanism.

**Cost:** A damaged row's revocation or delete outlasts a restore only through the other routers' files.

**Failed attempts:** None.
