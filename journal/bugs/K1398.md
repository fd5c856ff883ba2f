# K1398: `push --restart` continued without the object store

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A mistyped S3 key was given to every router, and the command exited 0.

**Cause:** It checked only `/readyz`.

**Fix:** Before it restarts a router, it reads the store's identity with the new files.

**Test:** `tests/operations/test_installer.py`

**Cost:** Routers are not restarted during an outage of S3.
