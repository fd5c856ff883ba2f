# K168: A restored backup of the authority undid a revocation

**Status:** fixed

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

The [registry log](../registry-log.md) keeps every list with a revocation. A directory notes that it has copies, so on another machine the commands refuse to publish a list
until they have fetched the routers' lists, those of the journal too, or the operator passes `--offline`. A backup of release 0.8.0 has no such note.

**Test:** `tests/operations/test_fleet_file.py::test_backup_of_the_authority_loses_no_revocation_and_no_certificate`,
`test_backup_from_before_a_rotation_is_refused` and `test_machine_refuses_files_from_before_a_revocation`. Also `tests/protocol/test_trust.py::test_restarted_router_keeps_a_revocation_that_a_newer_list_lacks` and
`tests/operations/test_authority_restores.py`. On another machine: `tests/operations/test_generated_fleet.py::test_backup_of_the_authority_on_another_machine_gets_the_revocations`.

**Cost:** Two small files for each router, one for each home, and one for each root on the operator's machine.

**Failed attempts:** Letting routers refuse a list that drops a revocation was rejected: they would also miss its new ones, and a restarted router has
nothing to compare with.

A prototype that sent earlier lists between supervisors helped new replicas, but not the operator's commands. No offline fix exists: on another machine the command's inputs are the same
whether or not anything was revoked after the backup.
