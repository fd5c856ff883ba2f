# K467: Raising `retention_s` ended new conversations early

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** A turn could be fetched, but its continuation got `previous_response_not_found` for its parent from before the change.

**Cause:** A turn may depend on responses that are a tenth of the present retention older. Their batch had stored a tenth of the former one.

**Fix:** The expiry uses the larger of the two margins.

**Test:** None. Its test was deleted when the archive replaced packs and the routers' logs of deletes.

**Cost:** None.

**Failed attempts:** None.
