# K496: The first `model add` ended a served model at an entry

**Status:** fixed

**Found by:** an independent model-run test. The fix of [K461](K461.md) caused it.

**Symptom:** With two models in routers' files and an entry without `[models]`, 4 of 58 requests got 404 during the command. If any metro failed, the 404 stayed, also after a repeat.

**Cause:** Each copy was a change of its own. The first gave the entry a catalogue, so a repeat found nothing to copy.

**Fix:** One change carries all copies.

**Test:** None. The [registry log](../registry-log.md) has replaced the mechanism.

**Cost:** A router of 0.7.0 refuses a change with copies, and gets it only from other metros. Any router refuses one above 512 KiB.

**Failed attempts:** By reasoning only: continuing after a failure would leave the interval between the copies.
