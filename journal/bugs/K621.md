# K621: Nothing could repair a registry log whose entries the object store had lost

**Status:** fixed

**Found by:** reading the design

**Cause:** An emptied log must not look like its end, so routers refused to continue it. They held only its result, and not the signed entries.

**Fix:** Each router mirrors the entries to its disk, and `hearthline registry restore` puts the lost ones back. [The design](../registry-log.md) says why it starts no second log.

**Test:** `tests/registry/test_mirror.py` and `tests/operations/test_registry_on_s3.py::test_command_restores_the_entries_that_the_store_has_lost`

**Failed attempts:** None.
