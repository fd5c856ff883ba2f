# K621: No command starts a new registry log from a router's copy

**Severity:** availability

**Issue:** If the object store loses the registry's entries, routers keep serving from their cache, but no key can be created or revoked, and no home can enrol or renew

**Workaround:** Put the objects back. Otherwise read `GET /registry` and `/registry/tables/`, post the entries to a new fleet, and enrol the homes again

**Status:** open

**Found by:** reading the design

**Why it remains:** An emptied log must not look like its end, or a revocation would silently vanish. So every router refuses to continue it.

**What a design could avoid:** An operator's signed command could begin a second log with an import of one metro's cache, and make the other metros discard theirs.

**Failed attempts:** None was built.
