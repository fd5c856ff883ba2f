# K363: Deletes failed if a router's own credentials were read-only

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Without `witness_directory`, and with a read-only `credentials_directory` of the router, every delete got 503, on etcd and on SQLite. No alert fired.

**Cause:** The logs of deletes and revocations and the trust list defaulted to the router's own credentials. The manual, the witness and its metric use the journal's credentials, and SQLite had needed no such directory.

**Fix:** `JournalConfig.state_directory` is the one default for all of them, so `JournalWitnessNotDurable` covers it on etcd. With SQLite, it is a directory beside the journal, where a router can write anyway.

**Test:** None. Its test was deleted when the archive replaced packs and the routers' logs of deletes.

**Cost:** With SQLite's default, the loss of the journal's disk also loses these logs, unless a router keeps running. Deletes still get 503 if the directory is not writable, and with SQLite only the router's log says why.

**Failed attempts:** None.
