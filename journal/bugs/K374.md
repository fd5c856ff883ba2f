# K374: After a restore, billing waited for every delete to be repeated

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With 10,000 to 20,000 logged deletes, the usage of a request made after a restore was exportable only after 89 to 112 s, instead of 30 s.

**Cause:** The loop that batches usage first repeated all logged deletes.

**Fix:** They are repeated in a loop of their own. A batch may then pack an outcome that is still to be erased, and the erasure rewrites that pack.

**Test:** None. Its test was deleted when the archive replaced packs and the routers' logs of deletes.

**Cost:** None. The repeats take as long as before, and meanwhile a fetch still queries the routers that have not finished them.

**Failed attempts:** None.
