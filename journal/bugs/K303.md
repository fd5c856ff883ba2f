# K303: `push --restart` cannot change a replica's `private_host`

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After one replica's `private_host` changed to another name of its machine, the push failed after 300 s, and that replica never restarted. No stream failed. K214's fix covers only ports.

**Cause:** `Installer.install_bundle` writes the new certificate first, and the running etcd serves it at once. `journal status` then fails with the previous file (the certificate lacks the old host) and with the new one (the supervisor is unreachable under the new name), so the check before the restart never passes.

**Fix:** Before a replica with a new host restarts, the installer requires only that all the others vote. The same check blocked a replacement with a new name, which joins only after the others' restarts, so that one is left out too.

**Test:** `tests/operations/test_installer.py`, against a model of the services that checks the installed certificate's names. Both cases also passed once on real replicas.

**Cost:** In these two cases the replicas' hashes need not have been compared before a restart, although a known difference still refuses it. With one of three replicas lost, each restart stops writes until that replica votes again. After a `push` without `--restart`, the moved replica must be restarted first.

**Failed attempts:** None. Keeping the old certificate until the restart was rejected: a reboot in between would combine it with the new host.
