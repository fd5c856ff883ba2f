# K4: A router with an unwritable `witness_directory` counted as a witness

**Severity:** wrong

**Issue:** A disk that is rolled back can vote without acknowledged writes if its witnesses are all down, or if it loses only its last 0.5 s and no router remembers those commits. Otherwise the journal stops, but can have overwritten the only copy. A router's old witness file also passes for current if it could be neither written nor deleted

**Workaround:** If `JournalRegressed` fires, run `force-recovery` on the replica that was absent

**Status:** partly fixed. A file that can be neither written nor deleted passes for current.

**Found by:** the project's records.

**Symptom:** After a power cut, a rolled-back disk voted and erased 60 requests.

**Cause:** As in [K1](K1.md). Also, replicas recorded only the machines of durable routers, so they waited for none.

**Fix:** Replicas record every router's machine. A router whose write fails deletes its file, and one that cannot write at its start reports that it has forgotten.
A file that could be neither written nor deleted, and is writable again at the next start, still passes for current. That is a case of [K3](K3.md).

**Test:** `tests/journal/replicas/test_witnesses.py`.

**Expected failure:** `tests/known_issues/test_stale_witness.py`. It shows the witness's outdated state, not the vote that can follow.

**Cost:** As for K1.

**Failed attempts:** None.
