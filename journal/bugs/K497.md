# K497: `model add --metro` took the settings of another metro's file

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K468](K468.md) caused it.

**Symptom:** After a change of only the context, a field that the addressed metro had allowed got 400.

**Cause:** The command read every metro, and kept the settings of the first in its admin file.

**Fix:** The addressed metros come first.

**Test:** None. The [registry log](../registry-log.md) has replaced the mechanism.

**Cost:** None. The registry's entry still overrides every metro's file.

**Failed attempts:** None.
