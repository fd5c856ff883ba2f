# K242: Relative paths of `node.toml` started in different directories

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Behind a symbolic link, `home enrol` wrote the credential where the agent did not look. A relative `program` was not found.

**Cause:** Only `node` resolved the link, and `program` was a plain string.

**Fix:** Both commands use one loader, which also resolves a `program` that has a slash.

**Test:** `tests/node/test_config_paths.py`

**Cost:** None.

**Failed attempts:** None.
