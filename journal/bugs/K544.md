# K544: The advice of a refused `model add` ended a metro's other models

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K513](K513.md) caused it.

**Symptom:** The refusal said to list one model in the files of the metros without `models`. After that step and a successful repeat, the model of such a metro's own homes got 404.

**Cause:** A file with any entry ends the homes' claims, and the message named only the model whose files differed.

**Fix:** The message names every model that the command would have catalogued.

**Test:** None. The [registry log](../registry-log.md) has replaced the mechanism.

**Cost:** None.

**Failed attempts:** None.
