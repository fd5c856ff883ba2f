# K1802: a one-way `is_neighbour` loses its homes at the upgrade

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** With the setting only in the lending metro, the other refused those homes.

**Cause:** That is the fix of [K1373](K1373.md): a router must know which metros' homes may get its prompts.

**Fix:** docs/upgrading.md has the step. Generated files always set both.

**Test:** None, because the router's behaviour is unchanged.
