# K1080: a backup accepts another journal's embedded store

**Severity:** minor

**Issue:** `journal backup` and `add-store` do not check that the embedded object store is the journal's own

**Workaround:** Use the path in the routers' files

**Status:** open

**Found by:** a model-run check of the operator's manual. No test shows it.

**Cause:** Both commands copy the file that the replica's configuration or the operator names. Neither compares it with the journal.

**Failed attempts:** None.
