# K1216: an entry's routers were never learned

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A conversation of an entry got 503 once its one configured router had stopped.

**Cause:** Only a ready router's addresses were accepted, and one without homes is never ready.

**Fix:** Those of any router with a session are accepted.

**Test:** `tests/simulator/test_peer_identity.py`
