# K273: An SQLite restore left routers of 0.7.0 at 503, and did not say so

**Severity:** availability

**Issue:** After `journal restore` on SQLite, a running router of 0.7.0 answers 503

**Workaround:** Restart it

**Status:** partly fixed. The manual and the command say so, but those routers still need a restart.
That is an expected failure in `tests/known_issues/test_partial_fixes.py`.

**Found by:** an independent model-run test.

**Symptom:** `journal restore --sqlite-path` printed only "Restored", and a running router of 0.7.0 answered 503 from then on. The manual
said that routers resume by themselves.

**Cause:** Since [K94](K94.md), a restore renames a new file into place. A router of 0.7.0 never reopens its file, so the restore makes the
old one unusable. Otherwise that router would acknowledge writes into a removed file.

**Fix:** The command, its help and the manual say to restart those routers.

**Test:** `test_sqlite_journal_is_restored_under_a_running_router` in `tests/journal/replicas/test_restore.py` checks the output.

**Cost:** One restart of each such router, if a restore happens during an upgrade.

**Failed attempts:** None. Restoring in place was not tried: it would need a second restore path, beside the one that replaces a damaged file.
