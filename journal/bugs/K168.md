# K168: A restored backup of the authority undid a revocation

**Severity:** security

**Issue:** Without a fleet file, a trust list from an authority directory that was restored on another machine lacks the revocations since its backup. Operators' commands and new replicas then accept those machines

**Workaround:** First copy a router's and a replica's `trust.json` into it

**Status:** partly fixed

**Found by:** an independent model-run test

**Symptom:** After `authority/` was restored, the next trust list lacked the revocations made since the backup, and restarted routers accepted a
revoked machine.

**Cause:** The list was built from that directory alone, and got the newest version.

**Fix:** `generate` first merges the signed lists in its output directory, and refuses a directory from before a `rotate-authority` step. `--revoke`
also takes the machine's present certificates from there. If the output directory is old too, `deploy install` refuses files that lack a revocation
which the machine has, and says how to recover it.

Without a fleet file, `credentials revoke` and `rotate-authority` merge and update a copy in the user's configuration directory
(`deployment/published_lists.py`). If that is lost too, the fleet still accumulates: routers and homes save the union of their revocations
(`protocol/pki/trust_cache.py`), an older signed list adds those that the newest lacks, and routers keep up to 16 such lists and send them on every link.

What remains: on another machine, the new list itself lacks them, so the operator's commands and a replica that never applied the
earlier list accept the revoked machine. Saved revocations are matched to roots by subject name. That is no defect: each name has 32 random bits.

**Test:** `tests/operations/test_fleet_file.py::test_backup_of_the_authority_loses_no_revocation_and_no_certificate`,
`test_backup_from_before_a_rotation_is_refused` and `test_machine_refuses_files_from_before_a_revocation`. Also `tests/protocol/test_revocation_cache.py` and
`tests/operations/test_authority_restores.py`. The open case is in
`tests/known_issues/test_credentials.py`.

**Cost:** Two small files for each router, one for each home, and one for each root on the operator's machine.

**Failed attempts:** Letting routers refuse a list that drops a revocation was rejected: they would also miss its new ones, and a restarted router has
nothing to compare with. Keeping the lists in the journal was not tried.

For new replicas, a prototype sent the earlier lists in a new field of the supervisors' `RevocationStatus`. With three real replicas, a replaced one then had the
missing revocation, unless the other supervisors had restarted. With the lists also saved in a new file of the data directory, it had it in both cases (one run each).
It works, and was left out only because it changes the supervisors' protocol and stored data just before a release. Mixed releases and root rotations were not run.

It does not help the operator's commands, and the expected failure remained. By reasoning, `credentials revoke` cannot be fixed while it works offline: on another machine
its inputs are the same whether or not anything was revoked after the backup.
