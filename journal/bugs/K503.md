# K503: The first `model add` ended a forwarded model whose homes were offline

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** The command exited 0, and an entry without `[models]` answered 404 for a model in another metro's file, also after its homes had returned. An entry of 0.7.0 did so with running homes.

**Cause:** The command copied only the models that the entry listed at that moment.

**Fix:** With a forwarding table, it copies every entry of the other metros.

**Test:** None. The [registry log](../registry-log.md) has replaced the mechanism.

**Cost:** Those entries no longer follow the files, and the limits of [K496](K496.md) apply to them.

**Failed attempts:** None.
