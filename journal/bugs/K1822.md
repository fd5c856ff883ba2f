# K1822: A rotation breaks a router of release 0.9.0 that was stopped in order

**Status:** open

**Rank:** 2

**Issue:** A router of release 0.9.0 that is stopped while a key with a project, expiry or spend limit is rotated stays unready until it is upgraded

**Workaround:** Upgrade that router. During an upgrade, use `key create` and `key revoke`

**Found by:** an independent model-run test of an unreleased fix

**Symptom:** `key rotate` exited 0 while the last old router was stopped. After its start, that router stayed unready until it was upgraded.

**Cause:** A router that stops in order leaves the roster, so the check of [K1724](K1724.md) does not see it, and the command writes a change that it cannot decode.

**Test:** None: it needs real routers of both releases, and a restart of the old one.
