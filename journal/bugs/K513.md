# K513: `model add` copied one metro's file over another's

**Status:** fixed

**Found by:** an independent model-run test. The copies that the fix of [K461](K461.md) added caused it.

**Symptom:** Two metros' files differed for a model, and a third metro had no catalogue. Adding another model removed the second metro's context, allowed fields and canaries.

**Cause:** The registry has one entry for all metros, and the copy took the first file's.

**Fix:** The command changes nothing, and says to list the model in the files of the metros without a catalogue.

**Test:** None. The [registry log](../registry-log.md) has replaced the mechanism.

**Cost:** That manual step.

**Failed attempts:** None.
