# K542: A router that had not read its journal reported format 1

**Status:** removed. It needed a router that serves from journal format 1.

**Found by:** an independent model-run test. The fix of [K526](K526.md) caused it.

**Symptom:** A metro started on a backup of format 1, while the router of a metro of format 2 had started without its journal. The restored metro stayed in format 1 after the outage, and a valid key got 401 there.

**Cause:** `answer_pull` answered with format 1 unless it knew of format 2, so the restored metro stopped asking.

**Fix:** Only a router that has read format 1 gives that answer.

**Cost:** None.

**Failed attempts:** None.
