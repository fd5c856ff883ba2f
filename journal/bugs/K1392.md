# K1392: a renaming orphaned responses, files and conversations

**Status:** fixed

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** Each earlier ID gave 404, so its text could not be erased.

**Cause:** An ID with an earlier name was treated as another metro's, and conversations and pending erasures were sought only below the current name.

**Fix:** An ID whose metro has no address is compared with the metro's earlier names. Conversations stay below the name in their ID, and the background jobs visit each name.

**Test:** `tests/simulator/test_renamed_metro.py`

**Cost:** Other metros do not know the earlier names ([K1608](K1608.md)).
