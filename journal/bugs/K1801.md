# K1801: `registry restore` refused the mirrors that it should repair

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After an upgrade to an empty store, `status` asked for the command, which failed with the same message.

**Cause:** It needed one router whose mirror matched the log.

**Fix:** Without one, it first makes the routers drop the other log's entries.

**Test:** `tests/registry/test_restore_command.py`
