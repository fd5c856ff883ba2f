# K1501: a large message closed the link between two metros

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** On a lossy link, one fetch of 900 KB cut every tenant's forwarded streams.

**Cause:** Only whole messages counted against a link's timeout.

**Fix:** Any received byte counts. A callee that is receiving a large call sends a pong each tick.

**Test:** `tests/router/test_rpc.py`
