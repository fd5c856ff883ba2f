# K318: An interrupted retirement kept later rejoins from removing a voter

**Status:** fixed.

**Found by:** a model's reading of the code, confirmed with a fake etcd.

**Symptom:** After a crash or a timeout between the two updates of a retirement, the member kept the number 0xFF. No rejoin then removed a voter, so etcd's quorum stayed one higher until every replica voted.

**Cause:** The repeat looked for its member by the peer URL, which the first update had replaced.

**Fix:** It also recognizes a member with that number by its name.

**Test:** `tests/journal/test_concurrent_rejoins.py`.

**Cost:** None.

**Failed attempts:** None.
