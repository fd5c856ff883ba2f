# K622: A stolen router could act for any tenant in any metro

**Status:** fixed

**Found by:** reading the code

**Cause:** A metro trusted another router's statement of the tenant. The key's hash in a call proved nothing, because every router reads every hash from the registry.
One credential for the object store read and wrote every metro's archive.

**Fix:** Each call between metros proves that a client sent its API key to the calling metro, and each metro's credential opens only its own directories. [The design](../stolen-routers.md) has the options.

**Test:** `tests/simulator/test_stolen_routers.py` and `tests/objects/test_policy.py`

**What remains:** [K810](K810.md)

**Failed attempts:** Requiring the key's hash in every call, which a thief can copy.
