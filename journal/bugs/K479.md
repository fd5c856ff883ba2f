# K479: A restored backup of format 1 left a ready metro outside the fleet

**Status:** removed. It needed a router that serves from journal format 1.

**Found by:** an independent model-run test

**Symptom:** A backup of 0.6.0 was restored after `registry upgrade`, while the metro's router was down. A valid key then got 401 there, and keyed requests 503 in every metro.

**Cause:** Only a router that had run in format 2 repeated the switch. A new process took format 1, which is not replicated, as verified.

**Fix:** A router that starts on a restored, unverified journal of format 1 asks the other metros for their format. If one has format 2, and no router of 0.6.0
has a session 2 s after the start, it switches and collects their entries before it is ready. It keeps asking metros that do not answer.

**Cost:** A metro that is restored in the middle of its upgrade can switch early, if an upgraded router starts before those of 0.6.0, which then exit.
A fleet in which no metro has format 2 still switches after 15 minutes, or with `registry upgrade`.

**Failed attempts:** By reasoning only: a marker in `witness_directory` would not cover new machines.
