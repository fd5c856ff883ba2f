# K1803: `push` and `status` exited 0 while routers refused a copied store

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** Conversations got 503, and every change of the registry failed.

**Cause:** The installer checked only that `identity` exists, and `status` did not report a refused store.

**Fix:** The installer refuses another bucket or prefix while the machine's routers run, and `status` fails while a router refuses its store.

**Test:** `tests/operations/test_installer.py` and `tests/objects/test_identity.py`

**Cost:** `push` still exits 0 for a copy that differs only in its endpoint. `status` then fails.
