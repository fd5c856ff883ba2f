# K363: Deletes failed if a router's own credentials were read-only

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Without `witness_directory`, and with a read-only `credentials_directory` of the router, every delete got 503, on etcd and on SQLite. No alert fired.

**Cause:** The logs of deletes and revocations and the trust list defaulted to the router's own credentials. The manual, the witness and its metric use the journal's credentials, and SQLite had needed no such directory.

**Fix:** A delete writes a marker to the object store, and no file. The router's other files default to `JournalConfig.state_directory`.

**Test:** `tests/e2e/test_main_job.py::test_router_writes_nothing_to_its_credentials_directory`

**Cost:** None.

**Failed attempts:** None.
