# K162: An empty token file opened the admin port

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After `admin-token` was emptied and the fleet was pushed, `Authorization: Bearer` with nothing after it had the scope `all`.

**Cause:** `generate` hashed whatever the file held, and the admin port hashed whatever the caller sent.

**Fix:** A token file must hold at least 20 characters, for `generate` and for every command. The hash of the empty string is refused in configuration
files and changes. The admin port, the API and the enrolment port refuse an empty secret even if its hash is stored.

**Test:** `tests/router/test_empty_secrets.py`, `tests/operations/test_fleet_file.py::test_empty_or_truncated_admin_token_is_refused` and
`tests/registry/test_changes.py::test_hash_of_the_empty_secret_is_refused`.

**Cost:** A self-made admin token of under 20 characters must be replaced. A router whose file has the empty hash does not start.

**Failed attempts:** None.
