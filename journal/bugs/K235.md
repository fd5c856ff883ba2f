# K235: A backup of the authority from before a rotation stopped every router

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** `generate` issued certificates under the retired root, and after the push no router could start.

**Cause:** Nothing compared the directory with what had been published since.

**Fix:** `generate` refuses it, as in [K168](K168.md). If the output directory was lost too, the installer refuses files whose trust list is older
than the machine's, or that share no root with it.

**Test:** `tests/operations/test_fleet_file.py::test_backup_from_before_a_rotation_is_refused` and
`test_machine_refuses_files_from_before_a_rotation`.

**Cost:** A machine that missed a whole rotation takes a push only after its old `trust.json` files are deleted, as the message says.

**Failed attempts:** None.
