# K303: `push --restart` cannot change a replica's `private_host`

**Status:** open

**Found by:** an independent model-run test

**Symptom:** After one replica's `private_host` changed to another name of its machine, the push failed after 300 s, and that replica never restarted. No stream failed. K214's fix covers only ports.

**Cause:** `Installer.install_bundle` writes the new certificate first, and the running etcd serves it at once. `journal status` then fails with the previous file (the certificate lacks the old host) and with the new one (the supervisor is unreachable under the new name), so the check before the restart never passes.

**Fix:** None yet.

**Test:** `tests/known_issues/test_metro_changes.py::test_replica_restarts_when_it_gets_a_new_host` (an expected failure). It runs the installer against a model of the services, which checks the installed certificate's names.

**Cost:** None.

**Failed attempts:** No fix has been attempted.
