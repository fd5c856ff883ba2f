# K524: An upgrade renumbered a Responses stream of format 1

**Status:** fixed

**Found by:** an independent model-run test. The fix for names in several fragments caused it.

**Symptom:** A stream of 0.6.0 had a call without arguments, and then another call. A resume after the upgrade lost a delta of the arguments.

**Cause:** A call was announced only with its first arguments or at its end. In format 1, later items' events then preceded it.

**Fix:** In format 1, a call that has a name is announced before the next event of any item.

**Test:** None. The event order of release 0.6.0 was deleted with journal format 1.

**Cost:** None.

**Failed attempts:** None.
