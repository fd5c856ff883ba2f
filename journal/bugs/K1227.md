# K1227: The resuming client did not change routers for conversations, files and batches

**Status:** fixed

**Rank:** 2

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** With the SDK's own router dead, five kinds of call raised `APIConnectionError`.

**Cause:** Those paths bypassed the client's list of routers.

**Fix:** Every route goes to the current router. A call that is safe to repeat is repeated, and any other only if it has reached no router.

**Test:** `tests/api/test_http_clients.py::test_every_route_changes_to_the_next_router`
