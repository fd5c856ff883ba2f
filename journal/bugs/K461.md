# K461: `model add` erased the settings in a router's file

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K216](K216.md) extended it to entries.

**Symptom:** With a model in one metro's files and an entry without `[models]`, any `model add` removed that model's canaries, capabilities and allowed fields. A home that gave junk was then not quarantined.

**Cause:** The command stored an empty registry entry for every model that a metro without entries listed, and the registry overrides each file.

**Fix:** It copies the file's entry instead, and says so. While any metro lacks entries, every metro must answer.

**Test:** None. The [registry log](../registry-log.md) has replaced the mechanism.

**Cost:** A copied entry no longer follows the file. The first version caused [K496](K496.md).

**Failed attempts:** By reasoning only: leaving such a model out would end its service in the metro without a file.
