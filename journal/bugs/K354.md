# K354: `push --restart` ignored a failed replica that had once replaced another

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A replica was replaced with `push` and manual restarts, and its successor failed later. `push --restart` then restarted each of the other two, and about half of the requests got 503.

**Cause:** The fix of [K303](K303.md) excluded each name that the saved previous `journal.toml` lacks from the check before a restart. Only the installer's own restart deletes that file, so it did not show whether the replacement had joined.

**Fix:** `journal status` asks etcd. It honours the exclusion of another replica only while that one is no voter, and etcd still has a voter that the file has dropped.

**Test:** `test_status_excludes_a_replacement_only_until_it_has_joined` in `tests/journal/replicas/`.

**Cost:** None.

**Failed attempts:** None.
