# K321: Two equal damaged databases of five could pass the comparison

**Status:** fixed.

**Found by:** a model's reading of the code, confirmed with fake digests.

**Symptom:** A replica served if one other had its hash and the rest could not be compared just then. A rejoin or a backup copied a source that equalled one other replica, even if two more differed.

**Cause:** Both checks took two equal databases for enough, which holds only for three replicas.

**Fix:** Both need a majority of the replicas, or of etcd's voters while those are fewer.

**Test:** `tests/journal/test_data_check.py`.

**Cost:** With five replicas, a rejoin and a backup hash two pairs instead of one.

**Failed attempts:** None.
